# `fsck` counted a stale replica of a deleted file as its data

**Found by** an independent tester, a model. A stopped server was drained, and a file was overwritten, backed up and deleted. After the
restore, `fsck` kept printing `data is stored on`, for which the manual says to wait.

**Cause.** `fsck` ignored the version of the replica.

**Fix.** `DescribeLayout` returns the trimmed versions of a restored file. A replica below that version cannot be brought up to date, so
`fsck` does not count it.

A second tester showed that this was incomplete: a replica at that version can lack the batches of the later commits. `fsck` now sends those records in
`InspectReplica`, and counts no replica if all together have fewer batches of a commit than it lists.

**Cost.** Three protocol fields. Only about the last 4,096 records of a file are checked, and none on a data server of an earlier release.

**Limits.** From reading: a batch that two replicas store counts twice, so `fsck` prints `data is stored on` if both have the same incomplete half or more of a commit. It still lists the stripe and fails.
The maximum would be worse than the sum: for replicas that complete each other, it would print the message for which the manual says to remove the file. An exact result needs the sequence numbers.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_fsck_ignores_a_stale_replica_of_a_deleted_file`. In `tests/cluster/test_restore_evidence.py`:
`test_fsck_ignores_a_stale_replica_with_untrimmed_records`.
