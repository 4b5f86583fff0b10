# `rm -rf` stopped at a file that had vanished

**Found by.** An independent tester, a model.

**Symptom.** A job removed one file of the tree meanwhile. The command failed and left the rest.

**Cause.** `-f` applied only to the arguments.

**Fix.** It applies to each removal.

**Cost.** None.

**Test.** `test_recursive_removal_stays_in_its_tree` in tests/cluster/test_command_paths.py.
