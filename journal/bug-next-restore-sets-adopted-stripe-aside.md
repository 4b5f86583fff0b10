# A restore sets aside every replica of a stripe that was adopted after the backup (open)

Found by an independent tester, a model. By the code, 4a339d2 has the same condition.

**How it shows.** After a restore, one mirror of stripe 0 is stale and the other is late. A client writes stripe 1, and a backup is taken.
The late server starts, its replica is adopted and copied, and `fsck` passes. If that backup is restored with all servers, both replicas of
stripe 0 become `diverged-*`. `fsck` says `no data server has its data`, and reads fail even after `accept-loss`, also for bytes from before
both backups. That breaks the row "Written or truncated" of the restore table. A backup from after the report restores the file.

**Cause.** The adopted replicas have no record of the first restore's history, so `find_missed_restoration` returns the first
`Restoration`. `are_histories_disjoint` accepts only the last one, and `reject_replica` does not check that another replica remains.

**Test.** `test_adopted_late_replica_survives_the_next_restore`
