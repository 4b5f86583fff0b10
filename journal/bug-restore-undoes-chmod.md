# A restore undoes a `chmod` and keeps the later bytes (open)

**Found by** an independent tester, a model, as a lead from reading the code. A file is made private after the backup, and then written. After a
restore, everyone can read those bytes.

**Cause.** Modes and owners exist only in the metadata, so they are those of the backup, while the bytes are the newest.

**Why it is open.** No fix was built. A stripe record could carry the file's mode and owner. But a directory has no replicas, so a `chmod` of an
ancestor, or a rename into a private directory, would still be undone. Making every adopted file private would lock out the users of each shared file.

**Test.** `test_restore_keeps_bytes_from_after_a_chmod_private` in `tests/cluster/test_restore_lost_history.py`, an expected failure.
