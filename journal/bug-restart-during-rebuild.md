# A restart of the target blocked its rebuild

**Found by** an independent tester, a model. The target restarted after 370 of 512 MiB, filled its 800 MiB with the second
attempt, and the stripe stayed degraded.

**Cause.** Only memory described the fetched bytes, and an incomplete replica was never compacted.

**Fix.** A copy that starts from nothing first frees the segments without live bytes, once a peer has offered a later
version.

**Rejected.** Storing the list of fetched extents, which needs a new format.

**Cost.** The bytes are fetched again.

**Tests.** `RebuildThatWasInterruptedByARestartFitsItsDisk` in `tests/unit/data/damage_test.cpp`.
