# A segment that was removed under a running server was never repaired

**Found by** an independent tester, a model. Each load of the replica failed with `ENOENT`, until a restart.

**Cause.** The list of segments came from the start of the server.

**Fix.** After `ENOENT`, recovery examines the files of the log again and repeats. A scrub repairs a loaded replica from
memory.

**Cost.** None.

**Tests.** `ScrubRepairsTheRemovedLastSegmentOfAnUnloadedReplica` and `ScrubRepairsTheRemovedLastSegmentOfALoadedReplica` in
`tests/unit/data/damage_test.cpp`.
