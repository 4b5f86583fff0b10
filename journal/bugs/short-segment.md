# A restart undid the repair of a short segment

**Found by** an independent tester, a model. A segment lost its last 64 KiB, and a scrub repaired it. After a restart and the
replacement of the mirror, the file gave `EIO`.

**Cause.** The repair fetched the missing chunks, but a load discarded the whole payload that spanned the cut.

**Fix.** A load loses only the extents that need a chunk beyond the end of the file.

**Cost.** None.

**Tests.** `ScrubRepairsAShortSegmentDurably` in `tests/unit/data/damage_test.cpp`.

**After an upgrade.** Another tester, a model, showed that a start missed a short segment of a replica that an earlier release had
sealed, because that header lacks the total size. Such a replica with several segments is now loaded once, which makes the first start
after an upgrade slower. `ReplicaOfAnEarlierReleaseWithAShortSegmentIsIncomplete` in the same file tests it.
