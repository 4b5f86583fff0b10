# A restore sets aside every replica of a stripe that was adopted after the backup

Found by an independent tester, a model. By the code, 4a339d2 has the same condition.

**How it showed.** After a restore, one mirror of stripe 0 is stale and the other is late. A client writes stripe 1, and a backup is taken.
The late server starts, its replica is adopted and copied, and `fsck` passes. If that backup was restored with all servers, both replicas of
stripe 0 became `diverged-*`, and reads failed even after `accept-loss`.

**Cause.** The adopted replicas have no record of the first restore's history, so `find_missed_restoration` returns the first
`Restoration`, and only the last one adopted replicas.

**Fix.** While the file is unchanged since the last restore, it adopts a replica that the previous restoration would have adopted at the
time of the backup (`may_have_been_adopted`). The file is marked if the stripe had no version then, since it would have missed a truncate, or
if a replica with records of the history in between appears. In further restores, a replica is kept if the backup has it in sync at the
same trimmed version (`is_version_confirmed`).

**Cost.** If the late replica was never adopted, its stripe was written after the backup, and it reports first, then the written replicas
can be the ones that are set aside; see [the related bug](second-restore-prefers-older-history.md). The file is marked, as before.
By the code, a file that is open for writing or changed before the replica's report still sets it aside, with a mark.

**Test.** `test_adopted_late_replica_survives_the_next_restore`
