# A restore undid a `chmod` and kept the later bytes

**Found by** an independent tester, a model, as a lead from reading the code. A file was made private after the backup, and then written. After a
restore, everyone could read those bytes. A `chown` was undone in the same way.

**Cause.** Modes and owners existed only in the metadata, so they were those of the backup, while the bytes are the newest.

**Fix.** The first commit after a change of the mode, owner or group puts them on its stripes, before the commit record, with a number that counts
such commits. A restore takes the owner and group with the highest number, and the mode bits that both that record and the backup have. It widens
no mode, because a `chmod` after the last write leaves no record.

A record at each `chmod` would make `chmod -R` write to every replica of a tree. Making every adopted file private would lock out the users of
each shared file.

**Cost.** Two more records on each stripe that is in use. Data servers of earlier releases apply them as empty commits, and may drop their content.

A directory's permissions needed [a later fix](restore-undoes-directory-chmod.md).

**Tests.** `test_restore_keeps_bytes_from_after_a_chmod_private` in `tests/cluster/test_restore_lost_history.py`, and `tests/cluster/test_restore_permissions.py`.
