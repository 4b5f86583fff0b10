# A replica with missing segments counted as a mirror

**Found by** an independent tester, a model. A server started without some segment files, and `degraded_stripe_count` was 0
during their copy. Replacing the mirror's disk then lost the file.

**Cause.** A replica was incomplete only if it was behind. Known corrupt chunks had the same gap, a restart forgot them, and
a short segment went unnoticed until the next load.

**Fix.** Known damage is reported as incomplete until it is repaired or lost on every replica. The log's header records that
there is damage, and the size of the segments. A server that finds the flag reads the replica to locate the chunks. Older
programs ignore both fields, so the format version stays.

**Cost.** Commits to a stripe wait for the repair of its damage, and for 30 s if no replica has the chunk.

**Tests.** `ReplicaWithAMissingSegmentIsIncomplete`, `ReplicaWithAShortSegmentIsIncomplete` and
`ReplicaWithAKnownCorruptChunkIsIncompleteAcrossARestart` in `tests/unit/data/damage_test.cpp`.
