# `df` shows half as much again as fits with one mirror and unequal disk counts (superseded)

See [capacity-model.md](../capacity-model.md).

- **Found by** an independent tester, a model. Commit 4a339d2 has it too; b135363 lowers the figure by 3%.
- **How it shows.** On empty servers with 3, 3, 1 and 2 disks of 64 MiB and `mirrors = 1`, `df` shows 360 MiB, and a file gets `ENOSPC` at 245 MiB.
- **Likely cause.** `move_replicas()` in file_size_limit.cpp expects the replicas of the smallest server to move, by the targets' total space. A replica must fit on one disk.
- **Since** [a grant waits for a running copy](no-space-during-replacement.md) (92c9c7e), 361 to 369 MiB fit in 11 runs. So that was the cause of most of the gap. The margin is small, and the test's mark is no longer strict.
- **Test.** `test_available_space_with_one_mirror_fits`.
- **Also,** with two mirrors on five servers with disks of 96, 64 and 64 MiB, it shows 330 MiB, and 301 MiB fit (4 of 4 runs). The cause is unknown.
  See `test_available_space_fits[20]` in `scenarios.py` of [volumes](../reviews/volumes.md).
