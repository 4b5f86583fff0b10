# `fsck` counted a stale replica of a deleted file as its data

**Found by** an independent tester, a model. A stopped server was drained, and a file was overwritten, backed up and deleted. After the
restore, `fsck` kept printing `data is stored on`, for which the manual says to wait.

**Cause.** `fsck` ignored the version of the replica.

**Fix.** `DescribeLayout` returns the trimmed versions of a restored file. A replica below that version cannot be brought up to date, so
`fsck` does not count it. Any other replica still counts.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_fsck_ignores_a_stale_replica_of_a_deleted_file`.
