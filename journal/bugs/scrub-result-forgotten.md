# A restart erased what a scrub had found

**Found by** an independent tester, a model. Servers that had found an unrepairable chunk restarted while others still
scrubbed, and `scrub --wait` succeeded.

**Cause.** The identity stored only the id of the completed scrub. Likewise, the counts of a disk that failed during a scrub
vanished, and a disk that returned counted as done.

**Fix.** The identity stores the counts with the id. A server repeats its scrub if its disks change meanwhile.

**Cost.** That repetition.

**Tests.** `ResultOfAScrubSurvivesARestart` and `ScrubIsRepeatedIfADiskFailsDuringIt` in `tests/unit/data/damage_test.cpp`.
