# Restart reads on one mount, and reads beside a checkpoint

## Problem

32 ranks on one mount read rows of 3,992 bytes at 9% of a FUSE daemon that does nothing, and records of 47,008 bytes at 6%. Each descriptor prefetched by itself, lost its
pattern at the end of each tile, and took the logic lock for each call. Beside a checkpoint, each read of a client without a trusted clock first waited for a probe of the busy metadata server.

## Prefetching

| Option | Verdict |
| --- | --- |
| A cache of aligned blocks for the mount | Not built. Among 4,000 mounts, one needs only a small part of each block of a grid. |
| Descriptors that share a layout prefetch together | No sharing at all in the unit test, because read-only descriptors have a layout each |
| All streams of a file get their predicted ranges up to the same offset | Chosen. It fetches only predicted bytes. A stream that lags by more than its distance falls back to its own READs. |

A stream uses the writers' pattern detector, so it predicts tiles from the first row of the second one. It holds references to the received buffers, and a hit takes only its own mutex and is
answered from those buffers. In a count on a loaded machine, 91 to 99% of the calls for rows were such hits. The budget rose from 32 to 64 MiB.

GB/s with `trust_clock` true, 8 cores for the mount and its ranks, and 8 data servers on tmpfs. One pass of each case was compared byte by byte.

| Idle machine, three alternating runs | Commit 07f9bbdd | With these changes alone | Null FUSE |
| --- | --- | --- | --- |
| Rows, 32 ranks | 0.21, 0.19, 0.18 | 0.29, 0.27, 0.27 | 1.0 to 1.3 |
| Rows, 128 ranks | 0.24, 0.23, 0.23 | **0.15, 0.15, 0.15** | 1.2 to 1.5 |
| Records, 32 ranks | 1.14, 0.98, 0.96 | 1.76, 2.52, 1.80 | 8.1 to 10.5 |
| Records, 128 ranks | 1.30, 1.32, 1.26 | 2.10, 1.92, 1.66 | 8.9 to 11.5 |
| 1 MiB calls, 1 rank | 2.87, 2.85, 2.64 | 3.00, 3.02, 3.04 | |
| 1 MiB calls, 32 ranks | 4.45, 4.18, 3.96 | 4.32, 4.15, 4.03 | |
| Rows, 32 ranks, clock not trusted | 0.13, 0.12, 0.12 | 0.16, 0.17, 0.17 | |
| Records, 32 ranks, clock not trusted | 0.76, 0.76, 0.70 | 1.17, 1.25, 1.38 | |

Alone, the change made rows from 128 ranks slower. The likely cause is the request loop of that commit, which added a thread for each 200 us of backlog, without a limit. A profile showed thread
creation and futex calls. The loop was limited later, for [staging buffers](staging-buffers.md); the two were not separated. With both:

| Loaded machine; the servers share the cores | Commit 6dcdf17, one run | Commit a546b61a, two runs | Share of null FUSE in the same run |
| --- | --- | --- | --- |
| Rows, 32 ranks | 0.12 | 0.74, 0.69 | 66%, 63%; from 13% |
| Rows, 128 ranks | 0.17 | 0.49, 0.57 | 57%, 42%; from 16% |
| Records, 32 ranks | 0.67 | 1.93, 2.28 | 37%, 27%; from 10% |
| Records, 128 ranks | 0.69 | 1.65, 1.69 | 18%, 18%; from 12% |

Two runs on 6 cores gave 58% and 67% for rows from 32 ranks, and 62% and 40% from 128. **Records miss the target of 50%.** Null FUSE copies from one buffer in the processor's cache, whereas the mount receives,
verifies and copies each byte: on the idle machine, 1 MiB calls reached 4.2 GB/s, or about 45% of null FUSE for records. What keeps records below that rate was not established.

Not done: hits without the lock in the cache of small files, and on writable descriptors.

### Sequential readers of distant segments

Behind 200 us, 16 ranks on 4 mounts read their slices of 16 MiB 19% slower after that change ([time-table.md](time-table.md#on-one-machine)). The relay of that round trip is the limit, so the bytes on it count.
Each prefetch also filled the queues of the mount's other ranks to twice their distance, although sequential readers of different segments share no READ. Those bytes are wasted at the end of each slice.
Such a stream is now left alone. For 1 GiB of file data, the link carried 1.187 and 1.190 GiB before, and 1.119 twice afterwards. The rates on that loaded machine showed nothing.

The remaining 12% are the distance of an eighth of the run. Not tried: ending the prefetch where the run of an earlier file ended.

## The probe

A read needs an upper bound of the cluster time from some instant during the call. The data server already obtains one to check the ticket, so in commit 902a8da its reply carried it, and only a call that
sent no READ probed. **That was removed again.** It allowed a stale read if the clocks of the client, the data server and that server's peer stopped together, as on one paused host, which the probe
catches. Trusted clocks need no probe anyway. Left to try: carry only readings that came from the metadata server. The figures below include the removed change; the remaining one was not measured by itself.

The renewal of a view lease waited for the journal, that is for the writers' commits. It no longer does if the file has no pending record.

| 25 readers of 64 KiB beside 4,000 writers, clocks not trusted | Before | After |
| --- | --- | --- |
| One machine with 200 servers, whose cores are the limit: median, ms | 71, 94, 96 | 11, 6, 5 |
| The same, p99 | 571, 362, 446 | 242, 252, 273 |
| 303 machines, one run each, with all other changes up to 052b07a8: p99 beside segments, records, rows | 162, 323, 528 | 120, 270, 509 |

**The p99 misses the target of 50 ms.** In both set-ups the readers share saturated processors with the writers, and on 303 machines the slowest 1% of READs took up to 100 ms inside the data server.
Readers on a machine of their own, and trusted clocks, were not measured. Without trust, a READ still waits for the data server's [clock query](bugs/clock-query-read-latency.md).
