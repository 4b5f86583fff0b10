# `status` counted a restarted server as a mirror of batches that it had lost

**Found by** an independent tester, a model, with `status_misses_batches_of_wide_files.py` of [procedures](../reviews/procedures.md). Disks were removed in turn, each at
`degraded_stripe_count` 0, under four open files of 4,096 stripes. `close` then failed with `EIO`.

**Cause.** The listing of a restarted server marks its replicas of written files as syncing, but only up to `kMaxResyncCost`. The others stayed in sync.

**A twin.** The listing also skipped the last replica in sync of a stripe, and never returned to it. If both mirrors restarted together, the second one counted
although it had lost a disk.

**Fix.** Such files are deferred. Once the server is up, they sync in groups: one every 250 ms, after the previous one, and only while another mirror is up.
Until the last group is marked, the server has the journaled flag `may_lack_batches`, and its stripes of written files count as degraded, in `status` and the metric.
After a failover the flag restarts the work.

**Rejected.** No limit: with the 12 million stripes of `WideFilesTest`, the server would stay down until all are marked. Only counting the files as degraded:
the operator would wait until they are closed.

**Cost.** One field in the unreleased metadata format 3. `degraded_stripe_count` returns to 0 later, and meanwhile includes written files that have synced already.
A commit of a deferred file can wait for one copy round after the server is up.

If the other mirror fails while a replica is deferred, it [stays as unmerged](old-disk-of-last-mirror.md).

**Tests.** `DeferredResyncTest`; `test_disks_are_removed_in_turn_under_wide_open_files` in `tests/cluster/test_operator_results.py`.

**A marginal callback.** `NoCallbackVisitsEveryStripeWhenADataServerRestarts` then failed twice in four runs. Its longest callback is this count, which took 51 to 79 ms,
and 53 to 76 ms before the fix, against a limit of 64 to 75 ms. The count is now exact up to 250,000 stripes instead of a million, and an upper bound beyond. It takes 26 ms.
