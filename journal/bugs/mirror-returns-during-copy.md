# A mirror that returned during a copy round counted as its source

- **Found by** CI. `test_stripe_is_degraded_until_the_writes_have_two_copies[4-True-True]` failed once under load: `close` gave `EIO`. 80 more runs passed,
  so it is not proven that this was the cause of that run. The order below came from reading, and gives the same error.
- **How it showed.** Both mirrors of uncommitted writes stop, and one returns with an old disk. The intact one returns while the others copy.
  `degraded_stripe_count` then was 0 although only that mirror had the writes, and the loss of its disk lost them.
- **Cause.** A copy round skips the peers that are down at its start. `ReplicaTracker` inferred its sources from the peers that were up at its report, or at the merge.
- **Fix.** A peer counts as a source only if it has been up since the sync started. Without such a peer, those that came up later are
  [unmerged](old-disk-of-last-mirror.md). This includes a return without a restart, and a sync that started in an earlier term.
- **Cost.** One more merge in these cases, only for a written stripe of which a server has restarted.
- **Tests.** `test_mirror_that_returns_during_a_copy_round_is_merged` (`is_wiped` failed without the fix), `MirrorThatReturnsBeforeTheReportOfItsPeerIsMerged`.
