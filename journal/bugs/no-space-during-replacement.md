# A write failed with ENOSPC while its stripe was leaving a full disk

**Found by.** The simulator, with seed 1083, after [another fix](unsaved-write-notice.md) had shifted its random numbers.

**Symptom.** A write failed with "no other server has room" although four of five servers were almost empty. No data was lost.

**Cause.** The full server had the only in-sync replica of a stripe, and two others were already copying it. `SpaceService::move_replicas` took the unchanged placement for a lack of room.

**Fix.** The space grant is delayed while a full set of other servers, all up and not full, is copying such a stripe.

**Cost.** The write waits for the copy, and times out if that takes longer than `operation_timeout`.

**Test.** `SpaceTest.WriteWaitsWhileTheLastInSyncReplicaLeavesAFullDisk`.
