# Why write calls wait

## Problem

On 303 machines, a grid from 100 mounts of 128 ranks took 30 to 44 s where the links need 6.9, and all machines but the metadata server's waited
([time-table.md](time-table.md)). The guess was that calls lacked a stamp lease. Nothing counted the waits.

The records of that run show other causes. Most bytes arrived in the first 10 s. From 18 s on, the unfinished mounts sent about two commits per second each, few other requests, and little data. The
metadata machine had half of its time stolen, so a request took 30 ms to 3 s. A mount sent 51 commits and 59 requests for space, and each of those can stop all its ranks.

## Counting

Clients now report their waits by reason, and the metadata server exports the sums. To reproduce the run on one idle machine with 32 cores, 15 mounts of 128 ranks wrote a grid of 1,280 MiB in rows of 992 bytes,
which keeps about 700 calls per rank. There were 8 data servers on tmpfs and a round trip of 2 ms, and the metadata servers were stopped for 60 of every 66 ms. Seconds, in three runs; the waits are per rank:

| Stall | Slowest open | `fsync` | Ordering | Write buffer |
| --- | --- | --- | --- | --- |
| 7.0, 7.2, 6.6 | 3.2, 3.0, 2.8 | 1.6, 1.1, 1.2 | 0.6, 0.6, 0.6 | 0.8, 0.1, 0.4 |

**Stamp leases covered 92% of the calls, so the guess explains a tenth of this stall.** The other calls waited 11 to 13 ms each, mostly for the margin. No call waited for space, because these disks are large
for 15 clients.

## Ranks that call `fsync` one after the other

The kernel holds the inode lock during an FSYNC. The first rank to finish stops all others for one commit. Then the next one makes its last few writes, and does the same. The mount cannot delay an FSYNC until the
others have finished, because they need that lock.

| Option | Verdict |
| --- | --- |
| Commit only the descriptor's own writes | Not built. It breaks `fsync` through another descriptor, and the last file still needs a commit per rank. |
| Serve the rank with the fewest bytes first | Not built. It acts only while the write buffer is full, which it is not during such a series. |
| Delay the `fsync` or `close` of an earlier file | Not built. It does not help with one file. |
| Delay the reply to a rank's last WRITE, which holds the lock only shared | Chosen. The number of WRITEs before another rank's FSYNC predicts it. |
| With interception, send an ioctl in place of the system call | Chosen too. It holds no lock, and waits as `close` does. |

| Three alternating runs | Before | After |
| --- | --- | --- |
| 64 ranks start 10 ms apart and make 400 writes each, behind 50 ms: seconds | 8.3, 8.2, 8.1 | 1.9, 1.8, 1.8 |
| Its commits | 64, 63, 62 | 3, 2, 2 |
| The grid above: stall | 7.0, 7.2, 6.6 | **7.7,** 6.0, 6.2; with no `fsync` at all 5.8, 5.8, 5.5 |
| The same with `leasefs run` | 13.6, 13.9, 9.5 | 12.1, 10.1, **10.2** |

Ranks with different numbers of writes still cause one commit for each number. Writes that extend the file never wait, because their lock is exclusive.

The runs with `leasefs run` had 64 ranks per process. A process has 32 regions, which the first file keeps, so most calls were system calls with additional ioctls. The benchmark's default is one process per core, so that
probably held on the 303 machines too. Use `--clients-per-process 1`. A process now replaces its idle regions, which was not timed.

## Other rows of the write path

On a machine with a load of 70 to 140, so only the ratios mean something:

| Measure | Three alternating runs |
| --- | --- |
| 8 threads of one library client writing rows, share of 8 processes | 86%, 77%, 58% |
| A mesh from two mounts behind 200 us, share of rows: 32 ranks | 78%, 56%, 86% |
| The same with 128 ranks | 108%, 114%, 113% |

Rows reached only 67 to 115 MiB/s there, which hides the ordering waits of the mesh.

## What failed

A client whose send window is half full gains nothing from a stamp lease, so a rule skipped its renewals if the calls would keep their rate. 32 mounts with one rank, limited to 2 Gbit/s, sent 158, 160 and 157
requests, against 157, 163 and 156. It was removed. The likely cause is that calls run, and ask for a renewal, just when the window has room.

Staging calls above 16 KiB only from the 64th on should spare a short strided file the setup of its regions. On a loaded machine, 128 ranks wrote 537, 560 and 369 MiB/s with that rule, 554, 731 and 511 without it,
and 511, 523 and 509 without the library. It was dropped, and the slowdown in [interception.md](interception.md#results) did not show.

No design lets every disjoint pattern skip the wait; [staging-buffers.md](staging-buffers.md#the-unstructured-mesh) has the argument.
