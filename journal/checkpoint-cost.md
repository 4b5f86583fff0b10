# What the stricter promises cost a checkpoint

## Problem

Space grants, view leases, the clock check before a commit and the new flow control all touch the path of a checkpoint. The aim was
at most 3% with 4,000 clients. Each change was timed on a machine with a load of 100 or more, where single pairs differ by 15%, so
none of those runs could show it.

## Measurements

An idle machine with 32 cores, 4,000 library clients, 200 data servers on tmpfs, three alternating runs against abdb37c, all
verified. The processors are the limit. Stalls are in seconds.

| Workload | abdb37c | 8f8f8a6 |
| --- | --- | --- |
| 4 KiB to each of 4 files | 0.61 to 0.78 | 0.65 to 1.34 |
| Segmented, 12 GiB | 10.95, 4.70; 4.51, 3.62; 4.07, 3.61 | 4.75, 4.83; 3.85, 4.12; 5.66, 4.62 |
| Strided, 8 GiB | 4.51, 4.53, 4.34 | 6.43, 6.22, 6.28 |

That host was contended. Most of the strided loss was the receive window, which took scheduling delays for a queue
([flow-control.md](flow-control.md)). After that fix, on a quieter host, and with stamp leases and compression:

| Workload | abdb37c | 9a86e5a | Medians |
| --- | --- | --- | --- |
| 4 KiB to each of 4 files | 0.39 to 0.47 | 0.57 to 0.70 | +43% |
| Segmented, 12 GiB | 9.10, 3.61; 2.77, 2.60; 2.76, 2.66 | 3.15, 3.07; 3.10, 2.92; 2.80, 2.48 | +8% |
| Strided, 8 GiB | 3.52, 3.42, 3.54 | 4.32, 4.02, 3.93 | +14% |
| Recall | 0.17, 0.20, 0.20 | 0.21, 0.26, 0.20 | |
| Reclaim of 50,000 layouts | 0.16, 0.16, 0.14 | 0.23, 0.21, 0.23 | |
| Strided behind links of 16 MiB/s with a queue of 2 s | Stopped after 80 s, three times | 12.5, 12.7, 12.6 | |

The 80 s include the cluster's start and the verification. The first segmented run on each machine touches its memory for the first time.

## Result

The 3% are missed where processors are the limit. The fixed cost rose by 0.19 s, which is most of the segmented difference. It was not
divided among the changes: the one attempt chose a commit that does not build. The suspects are the probe before each commit
and the space grant in each OPEN. Behind links, where the real job runs, the new code is faster.

## Dividing the cost

The same setup, three alternating runs, on 3dffcfa: with segments, the pacing of opens and one probe for all earlier stamps. Temporary switches
removed one mechanism each. The first row of each group is abdb37c.

| Workload | Variant | Stall, s | Slowest open, s |
| --- | --- | --- | --- |
| 4 KiB to each of 4 files, nine checkpoints | abdb37c | 0.45 (0.43 to 0.49) | 0.26 |
| | 3dffcfa | 0.66 (0.54 to 0.70) | 0.41 |
| | Without space grants | 0.58 (0.54 to 0.61) | 0.39 |
| | Without the probe before a commit | 0.64 (0.59 to 0.68) | 0.46 |
| Segmented, 12 GiB | abdb37c | 3.09, 2.65, 2.71 | |
| | 3dffcfa | 2.92, 2.95, 2.97 | |
| Strided, 8 GiB | abdb37c | 3.56, 3.25, 3.49 | |
| | 3dffcfa | 5.51, 4.52, 4.49 | |
| | Without the first attempt below | 4.04, 4.14, 4.04 | |

So the probe, the first suspect, is within the noise, and the grants explain about a third of the fixed cost's rise. The rest is not attributed.
The clients use 6.0 s of CPU time for that checkpoint instead of 5.0 s, and their profile has no new peak.

| Attempt | Result |
| --- | --- |
| Ask for a stamp lease only while ordering waits take a sixteenth of the client's time (27f878a). A strided client sent 7 requests for 46 records. | Slower, and reverted. The variants ran in a fixed order on one cluster, which may explain part of the difference. |
| Compute the base grant once for a storm of OPENs. The pass over the file's servers was the largest new item in the metadata server's profile. | Kept. It can gain at most the 0.08 s above, and was not timed by itself. |

The 3% remain missed where processors are the limit: +9% segmented and +16% strided.

## With four stripes per server

2dd1e52 against abdb37c, three alternating runs with 4,000 clients and 200 servers on tmpfs. The host was contended: the processors waited
40 to 971 s for it in a run, the most in the first run of 2dd1e52.

| Workload | abdb37c | 2dd1e52 |
| --- | --- | --- |
| 4 KiB to each of 4 files, s | 0.55 to 0.84, median 0.65 | 0.62 to 1.04, median 0.68 |
| Segmented, 12 GiB | 10.31, 3.72; 4.29, 4.47; 4.20, 4.00 | 3.18, 6.69; 3.67, 4.34; 3.12, 3.07 |
| Strided, 8 GiB | 3.38, 4.68, 5.22 | 15.33, 7.01, 6.41 |
| Recall | 0.17, 0.66, 0.28 | 1.15, 0.54, 0.30 |
| Failover with 50,000 layouts: first commit | 1.10, 1.11, 1.16 | 1.58, 1.24, 1.24 |
| Then the reclaim | 0.15, 0.18, 0.24 | 0.73, 0.88, 0.42 |
| Peak memory of a data server; of a metadata server, MiB | 50 to 54; 100 to 104 | 52 to 68; 168 |

The segmented and fixed costs are within this noise. Strided is not: its median is 50% higher, and the run with the least contention was
still slower than every run of abdb37c. The four times as many stripes are the first suspect; they were not varied.
