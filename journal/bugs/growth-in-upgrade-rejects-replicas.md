# A restore set aside the replicas of a file that grew during a rolling upgrade

**Found by** an independent tester, a model. A restored cluster had new metadata servers and old data servers when a file was extended.
The next restore, from a current backup, set all its replicas aside, and it was unreadable. The bug was in no release.

**Cause.** The fix of [bug-growth-record-misleads-inventory.md](growth-record-misleads-inventory.md) keeps a growth's history in a new field
of the replica's summary. An old data server's manifest lacks it, so the replica looked like one of the lost history.

**Fix.** In a file from a backup, a commit record without batches precedes each growth record. Its layout id is the last one that the restore
skipped. Every release keeps that id, and the inventory already takes it as proof of the new history.

**Not chosen.** An abort record with that id: a second restore of the same backup would take it for an aborted writer, and mark the holes as lost.

**Cost.** A second record per stripe for a growth of such a file. It makes `LastGrowth.generation` redundant, which has not been removed.

**Tests.** `tests/cluster/test_restore_after_upgrade.py`, and `SnapshotTest.ReplicaOfAnEarlierReleaseShowsThatItsGrowthFollowsTheRestore`.
