# A write got ENOSPC while its file was leaving two full disks

**Found by** the simulator, when the timing of GETSPACE changed.

**Cause.** Two windows. The write waited only while both replacements were syncing, not once one had finished. And a full server that was still in the placement lowered the minimum size of a spare to 0, so the other full server became the spare.

**Fix.** Any full set of other writable replicas counts, and the minimum comes from the emptiest mirrors.

**Tests.** `SpaceTest.WriteWaitsWhileTheLastInSyncReplicaLeavesAFullDisk`, seed 8.
