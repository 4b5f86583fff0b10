# A restart of the target blocked its rebuild

**Found by** an independent tester, a model. The target restarted after 370 of 512 MiB, filled its 800 MiB with the second
attempt, and the stripe stayed degraded.

**Cause.** Only memory described the fetched bytes, and an incomplete replica was never compacted.

**Fix.** Each log entry of a copy lists its extents, so the next attempt reuses those since the last manifest. It first frees the
other segments without live bytes, once a peer has offered a later version.

**Cost.** Bytes from before a manifest are fetched again. Older programs ignore the list, so the format version stays.

**Tests.** `InterruptedRebuildTest` in `tests/unit/data/damage_test.cpp`.
