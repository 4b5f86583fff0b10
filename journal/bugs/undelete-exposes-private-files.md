# `undelete` put private files into another user's directory

**Found by.** An independent tester, a model.

**Symptom.** A directory with mode 0700 was removed, and another user created one of that name. `undelete` exited with
0, and that user read the files.

**Cause.** An existing directory was skipped, and its entries restored into it.

**Fix.** The command compares the existing directory with the deleted one, also above the selected path. If it has
another owner or lets more users read or search, the older entries stay in the trash. A directory that `--to` names is
the caller's choice.

**Cost.** One request for each directory above the path, and for each restored directory whose parent exists.

**Test.** `test_private_files_do_not_return_into_a_less_private_directory` in
tests/applications/test_undelete_selection.py.
