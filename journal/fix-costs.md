# What the fixes since 8280f62 cost

Measured on one idle virtual machine with 32 AMD EPYC cores: 8 data servers on one disk, 8 mounts, default settings, loopback. The commits ran alternately,
three times each after a warm-up. Every checkpoint was verified. `leasefs bench checkpoint --mount ... --clients 32` and
`leasefs bench metadata --mount ... --clients 8 --files-per-client 300` gave:

| | 8280f62 | b017dc9 |
| --- | --- | --- |
| Stall, segmented, 4 GiB | 2.73, 3.28, 3.60 s | 2.95, 3.33, 3.61 s |
| Stall, strided, 2 GiB | 2.54, 2.64, 1.59 s | 1.65, 2.80, 2.51 s |
| Stall, grid, 1 GiB | 1.79, 1.71, 1.07 s | 1.20, 1.68, 1.73 s |
| Creates per second | 568, 467, 599 | 577, 470, 543 |
| `stat` calls per second | 10,489, 10,297, 9,630 | 9,605, 9,245, 9,224 |
| Reads of small files per second | 3,535, 1,187, 3,637 | 833, 1,201, 2,518 |
| Removals per second | 854, 1,292, 488 | 1,151, 1,461, 986 |
| Processor time of a whole run | 151, 165, 153 s | 169, 172, 164 s |

By the medians, `stat` is 10% slower and a run takes 10% more processor time. The stalls' ranges overlap. Reads of small files are 66% slower by the medians and 31% by the best runs;
both commits have slow runs, whose cause was not examined. At eaed11e, before the data servers checked each other's clocks, the medians were 29% apart.
The likely cause is the round trips for [stopped clocks](bugs/stopped-clocks.md).
Loopback hides round trips, so this does not show the cost of the added requests:
three in place of one for a size that another machine has changed ([kernel-size](bugs/kernel-size.md)), and two to four more for a lock on such a file.
Each entry names its own cost. Nothing was measured behind a delay or on separate machines.

## The library

The same machine type and servers, with `leasefs bench checkpoint --clients 32 --size 4G` and no mount:

| | 8280f62 | 1a5b6bc |
| --- | --- | --- |
| Stall, segmented | 2.43, 2.61, 2.53 s | 2.64, 2.47, 2.66 s |
| Processor time of a whole run | 33.6, 34.7, 32.5 s | 35.5, 35.3, 35.4 s |

The stalls' ranges overlap, and a run takes 5% more processor time.

## The two loss states, eviction timeout, restore, ACLs and outage rules

Commit 071fcf7 against fecd351 on an idle virtual machine with 32 cores, servers on tmpfs, three alternating runs each, all verified. Clocks are not trusted there.
The changes were not timed one by one. No difference exceeds the noise, so the 33 to 40% lost since 8280f62 are not regained.

| Workload | 071fcf7 | fecd351 |
| --- | --- | --- |
| 4,000 library clients, 200 servers: segmented, 8 GiB, s | 3.26, 3.03, 3.24 | 2.96, 3.01, 3.01 |
| Strided, 4 GiB, s | 3.92, 3.35, 3.59 | 3.32, 3.39, 3.82 |
| 4 KiB to each of 4 files, s | 0.86, 0.78, 0.78 | 0.71, 0.67, 0.86 |
| Creates per second | 7,250, 8,261, 9,317 | 8,845, 8,740, 7,965 |
| 16 ranks on one mount: segmented, MiB/s | 3,032, 3,052, 2,944 | 3,021, 3,049, 2,971 |
| Strided | 605, 646, 587 | 652, 615, 565 |
| Grid | 243, 259, 246 | 272, 282, 250 |
| 4 mounts behind 200 us: grid, MiB/s | 489, 485, 471 | 472, 482, 484 |
| Reads of small files per second | 2,244, 2,418, 2,214 | 2,345, 2,342, 2,184 |

## The fixes after release 0.3

Commits 3661baf9 and 5072f674 ran alternately on an idle virtual machine with 32 cores, on tmpfs and loopback. All checkpoints were verified.

| Stall, s | 3661baf9 | 5072f674 |
| --- | --- | --- |
| 4,000 clients and 200 servers, segmented, 8 GiB | 2.83, 2.83, 2.84, 2.57 | 2.70, 2.87, 2.68, 2.71 |
| The same, strided, 4 GiB | 3.19, 3.13, 2.97, 2.87 | 3.12, 3.19, 3.08, 2.95 |
| The same, four records of 4 KiB each | 0.78, 0.91, 0.76, 0.69 | 0.94, 0.90, 0.72, 0.76 |
| 16 ranks on one mount, grid, 1 GiB | 1.41, 1.48, 1.40, 1.37 | 1.46, 1.40, 1.40, 1.33 |
| The same with `leasefs run` | 0.456, 0.441, 0.410, 0.435 | 0.476, 0.494, 0.452, 0.467 |

The stall of 4,000 clients is unchanged within the noise. `leasefs run` is 8% slower, and 4,000 clients create 7,600 files per second, from 8,100. Neither cost was traced to a fix.
An earlier comparison, at eb45b2ec, had a median of 4.97 s against 3.78 for the strided checkpoint, but its host withheld up to 458 CPU-s per run, and the ranges overlapped.

Not measured: separate machines, and checkpoints with faults.
