# A restore marks an intact sparse file that lacks one mirror (superseded)

**Found by** an independent tester, a model. A sparse file was written after the backup. One of its replicas was then moved away, as documented for an
unreadable one, or its disk was an older copy. After the restore, the file was incomplete. `accept-loss` makes it readable, and no byte is lost.

**Cause.** [The detection of partly deleted files](restore-of-partly-deleted-file.md) infers a deletion from a missing replica.

**Partial fix.** A data server reports each unreadable replica before it asks the operator to move it away. The journaled count includes that replica, so
the documented procedure marks no file.

**Cost.** One call and one journal record for each unreadable replica. Like a lost server, it can hide a partial deletion if it was obsolete.

**Why it is open.** If the replica is gone before the server starts, the reports equal those of a file that was deleted while the other mirror was down.
The backup's placement is no evidence: the empty stripe may have moved off the surviving server before it was written. Without the mark, that data would
read as zeros.

Replicas now record the number of written stripes, but that cannot replace the inference. A mirror that went down before a second stripe was written and the
file was deleted has the count 1, as here, and `test_restore_marks_a_sparse_file_only_if_it_was_deleted` requires the mark for it. Only the servers that
deleted the file could distinguish the cases, with a durable tombstone for each deletion. That adds a sync to deletions and needs a bound, and was not built.

**Test.** `test_sparse_file_with_one_intact_mirror_is_readable_after_a_restore` in `tests/cluster/test_restore_permission_records.py`. The parameters
`moved_replica` and `older_disk` are expected failures.
