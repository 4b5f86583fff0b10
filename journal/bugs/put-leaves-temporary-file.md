# `put` left its temporary file

**Found by.** An independent tester, a model.

**Symptom.** If the directory was renamed during the copy, or after SIGHUP, `.leasefs-*.tmp` stayed.

**Cause.** The rename and the cleanup used paths, and SIGHUP had no handler.

**Fix.** Both use the directory's id, so the copy completes in the renamed directory. SIGHUP cancels a transfer unless
it is ignored, and SIGXFSZ becomes an error.

**Cost.** None.

**Test.** `test_put_follows_its_renamed_directory` and `test_put_that_is_interrupted_without_input` in
tests/cluster/test_copy_commands.py.
