# Disks and space at b017dc9

By an independent tester, a model. Tested: b017dc9, 2a3d65a, cc2dfd7, b141405, 724feb6, b135363 and 8b09dde, compared with 4a339d2.
The finds' scripts are their tests; `LEASEFS_BINARY` selects the build, also for scenarios.py.

| Find, with its cause and test | Promise | Origin | Control |
| --- | --- | --- | --- |
| [A background commit loses its writes](../bugs/background-commit-ends-with-enospc.md) | Space, Unchecked writes | b017dc9 | The disk returns at once; 4a339d2 |
| [Copies ignore a replacement disk](../bugs/copies-ignore-replacement-disk.md) | docs/reference/disks.md, Tasks | Older | The replicas fit on the remaining disk |
| [A commit is repeated without a delay](../bugs/commit-retries-without-delay.md) | None; it loads the metadata server | b017dc9 | 4a339d2 |
| [`df` shows too much](../bugs/df-with-unequal-disk-counts.md) | SP4 | Older | Servers with 2, 2 and 1 disks |

## What held

- 12 SIGTERMs with a frozen disk under checkpoints: no error, both mirrors intact, `fsck` passed.
- 20 failovers while files are deleted and rewritten at a quota or at `capacity`: no `EDQUOT` or `ENOSPC`.
- 4 server or disk failures with an uncommitted file of the available size, on four disks per server.
- `capacity` in 9 fills after disks were added, 3 of them after a disk's outage.
- `df` fitted in 19 of 24 random configurations.

## Leads

- `df` is 1 to 2 MiB too high (up to 13%) after disks are added, and 1% with one mirror on equal servers.
- With two mirrors and unequal servers, `df` was 5% and 19% too high in one run each (seeds 13 and 17). Seed 17 did not repeat.
- From the code: a background commit whose batches were on disks that never return now waits without a limit, so the file gets no mark meanwhile.
- Not run: a rolling upgrade, and the end of the 15 minutes for a hung disk.
