# An old disk of the last mirror was trusted, and `status` showed no degraded stripe

**Found by** an independent tester, a model. Both mirrors of uncommitted writes stopped in turn, and the last returned first with an old disk.
`degraded_stripe_count` was 0, the intact mirror left the placement, and `close` gave `EIO`. Two twins were known from reading: a retained
mirror was not counted as degraded and was never copied from before the commit, and a deferred replica superseded a failed mirror.

**Cause.** An outage was recorded only while no replica was in sync and up, but the last or a deferred replica stays in sync at its restart.

**Fix.** When a replica comes into sync, `ReplicaTracker` looks for a peer that is in sync, up and not awaiting a resynchronization. Without one,
the peers that are not in sync and up are *unmerged*, and the stripe is degraded. The planner reinstates such a replica when its server returns.
Once it is in sync it has the batches of both sides, and the others sync again in a new epoch, in which it is the only complete source.
An unmerged replica never stays in sync, so a new term finds it in the placement. No format or message changes.

**What failed.** At first an absent replica stayed in sync. With two servers the stripe then looked regular to a new term.
Merging each stripe at once took over 1,300 epochs for a file of 512 stripes, and each restarted the other copies: after a restart of five servers
the files were degraded for over 60 s instead of 7. A file's stripes now merge together, once no replica has become complete for 250 ms.

**Cost.** An intact restart looks the same. If one mirror is lost and the other restarts before the replacement is complete, the stripe is
degraded until the lost server is drained or the writers close. So it is after a failover during that copy, if any server of the stripe has
restarted since the oldest writer opened. A merge costs an epoch and a copy round, during which one replica is in sync.

**Limits.** A drain gives up an unmerged replica, and a commit that needed it fails with `EIO`. One on a full server is not merged until it has room.

**Tests.** `test_last_mirror_with_an_old_disk_does_not_replace_an_absent_one`, `test_stripe_is_degraded_until_the_writes_have_two_copies`,
`DeferredReplicaDoesNotSupersedeAnAbsentMirror`. `ReplacesDeadTargetAndNeverRetiresLastInSyncReplica` expected five replicas. The surplus one that is up is now
merged and removed, so it expects four, and a degraded stripe.
