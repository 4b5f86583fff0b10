# `fsck` counted a stale replica of a deleted file as its data

**Found by** an independent tester, a model. A stopped server was drained, and a file was overwritten, backed up and deleted. After the
restore, `fsck` kept printing `data is stored on`, for which the manual says to wait.

**Cause.** `fsck` ignored the version of the replica.

**Fix.** `DescribeLayout` returns the trimmed versions of a restored file. A replica below that version cannot be brought up to date, so
`fsck` does not count it.

A second tester showed that this was incomplete: a replica at that version can lack the batches of the later commits. `fsck` now sends those records in
`InspectReplica`, and counts no replica if all together have fewer batches of a commit than it lists.

That still counted a batch once for each replica that stores it. A model found this by reading, and showed it with a server that is stopped in the middle of a transaction: the restore
copies its part of the commit to two other servers. If no replica has a whole commit, `fsck` now asks for the counts of its prefixes, and bisects until one replica has a range or all
together have too few batches of it. A failed inspection counts as stored, because the manual says to remove a file without data.

**Cost.** Three protocol fields, and further inspections for an incomplete commit. Only about the last 4,096 records of a file are checked, and none on a data server of an earlier release.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_fsck_ignores_a_stale_replica_of_a_deleted_file`. In `tests/cluster/test_restore_evidence.py`:
`test_fsck_ignores_a_stale_replica_with_untrimmed_records`. In `tests/cluster/test_fsck_partial_commits.py`: `test_fsck_counts_a_batch_on_several_replicas_once`.
