# The mount's request loop

All figures: 8 data servers on tmpfs, 8 mounts, 32 writers, 16 cores of a virtual machine whose load
average was 60 to 290 from other work. Old and new ran alternately. CPU times and counts of context
switches mean more than the rates.

## Problem

With 47,008 B records, over a third of the mounts' CPU time was in the scheduler, and about a tenth in
copies and checksums. libfuse's loop wakes another worker for each request. That worker then slept for
the ordering wait, and the timer thread woke it again.

## Options

| Option | Verdict |
| --- | --- |
| A worker that polls after each reply | The kernel wakes a blocked worker all the same. Not built. |
| Handlers as coroutines | Several block in system calls (invalidation, commands to preloaded processes). Not built. |
| FUSE over io_uring | Off by default in the kernel, and unknown to Debian 12's libfuse. |
| One reader that serves requests inline and hands over before it blocks; write replies are deferred | Chosen. Handlers stay blocking code. |

The deferral and the single reader need each other, since a handler that sleeps hands over. They were
not measured separately.

| Writing and reading back | libfuse's loop | Own loop |
| --- | --- | --- |
| Strided, 512 MiB: CPU of the mounts, s | 6.58, 6.29, 4.46 | 5.53, 5.04, 3.36 |
| Strided: write, MiB/s | 551, 518, 706 | 564, 586, 790 |
| Grid, 128 MiB: CPU of the mounts, s | 5.06, 4.94 | 2.99, 2.78 |
| Grid: context switches of the mounts | 103,668, 103,115 | 36,905, 35,946 |
| Grid: write, MiB/s | 108, 113 | 123, 130 |
| 3,200 small files: CPU of the mounts, s | 23.9, 25.1 | 16.4, 21.3 |
| Segmented, 1 GiB: CPU of the mounts, s | 4.58, 4.70, 4.65 | 4.56, 5.03, 4.54 |

| Variant, by itself | Result |
| --- | --- |
| Sleeping for every deferral, instead of polling below 30 us | Grid: 3.11 and 2.92 s, 112 and 117 MiB/s. Slightly worse. |
| Polling for 60 us, and for 50 us after each request | Grid: 3.71 and 3.08 s, 103 and 120 MiB/s. Worse. |
| Serving 1 MiB requests inline too (my first version) | Segmented read fell from 2,838 and 2,983 to 2,262 and 2,206 MiB/s. They now hand over first, which restored parity. |

Wrong guess: that the extra handover would slow metadata requests. They became cheaper, perhaps because
the thread that parked last is reused and the kernel rotates through all of them.

## Small writes on an idle machine

These figures are from an otherwise idle virtual machine with 32 cores.

With 48 B records a call took 130 to 330 us. The handler was 5% of the mounts' CPU time and waking the
caller 46%; over half of the caller's time in `pwrite` was in the scheduler. A call is thus two wake-ups of
idle virtual CPUs and the ordering wait, whatever its size. Only the reader's wake-up can be avoided: it now
polls with `sched_yield` for 100 us after each request that did not block. The earlier trial of polling
above ran on an overloaded machine.

| MiB/s (CPU of the mounts, s) | No polling | 100 us | 200 us |
| --- | --- | --- | --- |
| 48 B records, 16 MiB | 10.1, 8.9, 9.4 (11.7) | 11.7, 11.5, 11.9 (10.7) | 11.0, 11.9, 13.3 (10.8) |
| Grid, 512 MiB | 515, 647, 711 (6.1) | 635, 759, 722 (6.3) | 723, 734, 728 (6.3) |
| Grid, 128 writers | 762, 781, 750 (7.2) | 815, 911, 908 (7.3) | 810, 887, 970 (7.6) |

Adding a reader after a backlog of 40 us instead of 200 us gained nothing.

The library's rate with 48 B records comes from passing 1,024 of them to a call. In one run on a disk it
wrote 130 MiB/s that way, 34 with one record per call, and 136 with one record per call and relaxed
ordering. So the ordering wait, about 35 us, bounds every interface that makes a call per record to 44 MiB/s
for 32 writers. Preload reached 22, with three quarters of its CPU time in `pwrite` spent in that wait; it
also makes its first 1,024 calls through FUSE. Bypassing after 256 calls gave 23, 19 and 25 MiB/s instead of
18, 17 and 20. That was not kept: the gain is a constant 0.15 s, and a file's only writer needs about 1,000
calls to recover the cost of a lease.

`bench history` needs two commits in a row per record through the library. On a mount with several writers
it needs three, because the first `fsync` holds the kernel's inode lock and the other writers' `pwrite` calls
wait for it. In single runs, FUSE reached 30 records per second against the library's 39 with four writers
per mount, and 62 against 43 with one.

## Reads of /proc

Wrong guess: that they slow the opens of a checkpoint. A process without root opened, wrote, synced and closed 4 files, two directories deep. Per file, on a
loaded machine:

| Version | Opens in `/proc` | CPU time of the daemon, ms |
| --- | --- | --- |
| abdb37c | 8.1 | 1.89 to 1.97 |
| With the look at paths and signals | 5.7 | 1.95 to 2.12 |
| With one read for each status file, where libfuse needed two for the groups | 3.9 | 2.01 to 2.18 |

They take about 7% of the daemon's time. Most of the rest is the handover between threads: 12 requests cause 40 `futex` and 14 `epoll_wait` calls.

## Copies

In a segmented write the copy from `/dev/fuse` is 17% of the mounts' CPU time, the copy into the batch
5%, and the threads that send 56%. The data servers use twice as much as the mounts. Receiving straight
into batch buffers would save that 5%, under 2% of the total, so it was not built then. It has been since: see
[staging-buffers.md](staging-buffers.md), which also limits the number of readers.

A 1 MiB write from an unaligned buffer spans 257 pages and arrives as two requests. Only the system-wide
`fs.fuse.max_pages_limit` could change that.

## copy_file_range

`cp` within a mount fell back to the kernel's splice through the page cache. With a handler, 512 MiB take
2.1, 1.2 and 1.4 s instead of 4.5, 4.5 and 3.8 s.
