# `undelete --id` restored another run's files

**Found by.** An independent tester, a model.

**Symptom.** A directory was removed twice. With the first entry's id, the command restored the second run's checkpoint
beside the first run's log.

**Cause.** The id applied only to the path itself; below it, the latest entry won.

**Fix.** With `--id`, only the entries between the previous entry of that path and the selected one count. The temporary
file of a failed copy no longer returns with its tree.

**Cost.** None.

**Test.** `test_id_selects_one_version_of_a_tree` and `test_temporary_file_of_a_failed_copy_stays_in_the_trash` in
tests/applications/test_undelete_selection.py.
