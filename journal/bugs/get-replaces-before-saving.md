# `get` replaced its destination before the copy was saved

**Found by.** An independent tester, a model.

**Symptom.** On a full sshfs, `get` exited with 0 and left a part of the file. After a shutdown of XFS, the destination
was empty.

**Cause.** The command renamed its temporary file without `fsync`, and ignored the result of `close`.

**Fix.** `admin/local_destination` syncs and closes the file, checks both, renames it, and syncs the directory. The
`close` of a stream is checked too.

**Cost.** `get` waits for the local disk.

**Test.** `test_get_keeps_the_destination_if_saving_fails` in tests/cluster/test_copy_commands.py, which injects the
errors with strace.
