# A mirror with an empty disk superseded the absent, intact one

**Found by** an independent tester, a model. Both mirrors of uncommitted writes stopped. One returned with an empty disk, the other 5 s later
with its data. By then `degraded_stripe_count` was 0 and the only holder had left the placement, so `close` gave `EIO`.

**Cause.** A replica of the last full set had no required sources, so with its peer down it was complete without a copy. It also satisfied
the requirement of the replacement.

**Fix.** A mirror whose server has started with an empty disk since the file's oldest writer opened counts as a new replica until it is in
sync: it needs another mirror as a source, and is itself no required source. The condition uses only journaled state.

**Cost.** The stripe stays degraded, and its commits wait, until the other mirror returns or is removed, or the writers are gone.

**Remains.** The metadata server cannot tell these from an intact restart: an old disk, the loss of one of several disks, a second restart of
the emptied server, and an emptied server that sends no `first_boot_id`. Requiring the peer after every restart would lose the writes when the
intact mirror returns and the other never does. A fix left to try: keep the retired replicas of such a stripe as sources for CONFIRM until its
writers are gone.

**Tests.** `test_empty_mirror_does_not_replace_an_absent_one`, whose `old_disk` variant is an expected failure;
`EmptyMirrorDoesNotSupersedeAnAbsentOne` and `IntactMirrorSufficesIfTheOtherNeverReturns` in `tests/simulation/scenarios/mirror_restart_test.cpp`.
