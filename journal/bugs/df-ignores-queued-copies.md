# `df` showed the space of a drain's queued copies as available

**Found by** an independent tester, a model: find 6 in its report ([capacities](../reviews/capacities.md)). During a slow drain, `df` showed 80 MiB, and a file got `ENOSPC` at 40.

**Cause.** Since commit 67852da, grants leave `copy_bytes` free, but `stat_file_system` did not subtract them.

**Fix.** It subtracts them from the available space. They include the copies of a rebalance and the syncing replicas of written files.

**Cost.** None; the grants are unchanged.

**Remains.** Copies that are not yet planned do not count, so the available space can fall further during a drain. In the tester's script, `df` now shows 44 MiB and a file gets
36 to 38, which is below the script's 90%: the copies leave the servers with [unequal free space](df-ignores-unequal-free-space.md).

**Test.** `test_available_space_fits_during_a_drain` in `tests/cluster/test_disk_capacities.py`.
