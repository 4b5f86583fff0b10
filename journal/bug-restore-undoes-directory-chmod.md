# A restore undoes the `chmod` of a directory and keeps the later bytes of its files (open)

**Found by** reading [the fix for files](bug-restore-undoes-chmod.md). After the backup, a directory is made private or a file is moved into a private one,
and the file is then written. After a restore, those bytes are readable through the backup's path.

**Cause.** A directory has no replicas that could store its mode.

**Why it is open.** No fix was built. A commit could record a checksum of the ancestors' permissions. The restore would then know that they have changed,
but not how, and could only make the file private, which would also lock out the users of a file that has moved between shared directories.

**Test.** `test_restore_keeps_bytes_from_after_a_chmod_of_the_directory_private` in `tests/cluster/test_restore_permissions.py`, an expected failure.
