# A mirror with an empty disk superseded the absent, intact one

**Found by** an independent tester, a model. Both mirrors of uncommitted writes stopped. One returned with an empty disk, the other 5 s later
with its data. By then `degraded_stripe_count` was 0 and the only holder had left the placement, so `close` gave `EIO`.

**Cause.** A replica of the last full set had no required sources, so with its peer down it was complete without a copy. It also satisfied
the requirement of the replacement.

**Fix.** A mirror whose server has started with an empty disk since the file's oldest writer opened counts as a new replica until it is in
sync: it needs another mirror as a source, and is itself no required source.

An old disk, the loss of one of several disks and a second restart look like an intact restart. So the metadata server also records each written
stripe that had a restarted server and no replica that was in sync and up. Its other replicas stay, retired, as sources for CONFIRM, until the
writers of that time are gone. A new term assumes this of every written stripe that has a restarted server and more replicas than mirrors.

**Rejected.** Requiring the peer after every restart: the writes would be lost if the intact mirror returns and the other never does.

**Cost.** With an empty disk, the stripe stays degraded and its commits wait until the other mirror returns or is removed, or the writers are
gone. A retained replica uses its space until those writers close.

The retained replicas are now [merged, and count as degraded until then](old-disk-of-last-mirror.md).

**Tests.** `test_empty_mirror_does_not_replace_an_absent_one`, also with an old disk and a new term;
`EmptyMirrorDoesNotSupersedeAnAbsentOne` and `IntactMirrorSufficesIfTheOtherNeverReturns` in `tests/simulation/scenarios/mirror_restart_test.cpp`.
`ReplacesDeadTargetAndNeverRetiresLastInSyncReplica` expected the removal of the absent mirror beside an open writer. It now expects it after the writer has gone.

**Regression**, found by an independent tester, a model (`refill_mirror` in `scenarios.py` of [handovers](../reviews/handovers.md)). The condition tested
"not in sync now", so a refilled mirror counted as empty again after a pause. If its peer had died, it stayed syncing with every batch, and
`close` gave `ETIMEDOUT`. `ReplicaTracker` now records each replica that comes into sync on such an incarnation, until the file has no writers.
A new term forgot that record, with the same result. It now treats a server that started in an earlier term like an old disk: the mirror needs
no source, and its absent peer stays as unmerged. That is safe whether or not it was refilled, so the record needs no journaling.
Tests: `test_refilled_mirror_suffices_after_a_pause`, `test_refilled_mirror_suffices_in_a_new_term`.
