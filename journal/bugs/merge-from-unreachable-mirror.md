# A merge from an unreachable mirror blocked commits

**Found by** an independent tester, a model (`merge_unreachable_mirror` in `scenarios.py` of [outages](../reviews/outages.md)). Both mirrors of a written stripe
stopped. One restarted and got a new peer, and the other then returned with a closed port. `close` gave `ETIMEDOUT`, and the uncommitted writes were lost.

**Cause.** A regression of [the merge](old-disk-of-last-mirror.md), which leaves the returned replica as the only one in sync. That replica has only shown
that it can copy from its peers. They could not copy from it, and the last replica in sync is never retired.

**Fix.** `MergeMonitor` records which replicas were in sync before a merge. If none has finished and one has copied nothing for 5 s, those that have stayed
writable without a restart are in sync again, and the source is syncing and unmerged. The file's next merge follows after 20 s, doubling up to a minute.
The first fix kept this record in memory, so commits still timed out after a failover within those 5 s. It is now journaled with the placement
(`set_replica_merge`), and a new term restarts the 5 s.

**Cost.** Each attempt delays the stripe's commits by 5 s. If the source was only slow, the stripe stays degraded until the next attempt.
Metadata format 4 gains a mutation, written at the start and the end of each stripe's merge. A new term resets the retry delay.

[A later fix](restart-during-stalled-merge.md) covers mirrors that restart or are retired within those 5 s, and reports from before a rollback.

**Test.** `test_mirror_that_returns_with_a_closed_port_blocks_no_commit`, with and without `has_new_term`; `StalledMergeIsRolledBackAfterFailoversAndASnapshot`.

## A merge superseded the last replica in sync

`test_stripe_is_degraded_until_the_writes_have_two_copies` failed once under load, without a rollback: `close` gave `EIO`. It did not repeat in 17 runs without this change.
The probable cause, from reading: a replica completes its copy while the last replica in sync is down, and that one is up again before the merge, which follows within 500 ms.
It was then not recorded as unmerged, so no peer copied its batches. A merge now records each replica in sync that has restarted and not synced since.
[A later fix](mirror-returns-during-copy.md) covers a return without a restart, and has tests.
