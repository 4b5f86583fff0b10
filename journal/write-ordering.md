# Ordering overlapping writes

## Problem

HDF5 and PnetCDF order overwrites from different ranks with only a barrier, which the file system never
sees. So a write that starts after another one returned must win, whatever the order of arrival and
commit, and without a message per write.

## Options

| Option | Cost per write call | Verdict |
| --- | --- | --- |
| A sequence number from the metadata server | A round trip, and server work for every call of 4,000 clients | Not built |
| Byte-range locks | A recall per interleaved record | Not built |
| Commit order decides | None | Wrong: a slow client's old write replaces a newer one |
| Stamp with `latest`, return once `earliest` has passed the stamp | The width of the clock interval, overlapped with the copy; no message | Chosen |

The wait is skipped by a file's only writer and in relaxed mode, and a vectored call pays it once. A
commit or return always waits out the last stamp. The wait uses the clock of the stamp's own term even
after a failover, because another client may still be stamping with that clock.

Regular patterns avoid the wait; see [stamp-leases.md](stamp-leases.md).

Contiguous extents are merged, taking the later stamp, only where no other write can rank between
them: within one call, or between consecutive calls of the only writer.

## What the wait costs

Measured with `leasefs bench checkpoint` on a 32-core virtual machine, 8 data servers on tmpfs, while
other jobs kept the load between 10 and 300. Rates are therefore rough. The width of the interval was
read from a temporary counter in `StampClock`.

| 32 clients, first version | Default | `--relaxed-ordering` |
| --- | --- | --- |
| Strided, 47,008 B records (one run each) | 1,329 MiB/s | 2,538 MiB/s |
| Grid, 3,992 B rows | 179 to 230 MiB/s | not run |

Wrong guess: that the interval would be one loopback round trip, 19 us when measured with two busy
processes. It was 300 us, even with two clients. A probe had to wake the client's I/O thread, the
server's, and the client's again, on idle virtual CPUs, and all of that counted as uncertainty. The
sleep itself overshot by 60 to 100 us, and a call cost about 100 us of CPU: the timer thread wakes, and
then wakes the caller.

| Change, by itself | Interval | Notes |
| --- | --- | --- |
| None | 280 to 470 us | 218 and 230 MiB/s |
| 2 probes in a row | 160 to 240 us | 307 MiB/s |
| 4 probes in a row | 120 to 185 us | 341 and 358 MiB/s |
| 8 probes in a row | 100 to 130 us | 378 MiB/s; the server's wake-up remains |
| Kernel receive timestamps | 170 to 210 us | The wake-up before the request is sent remains |
| Timestamps and 2 probes | 40 to 100 us | Chosen |
| Timestamps and 3 probes | 36 to 90 us | Half as much server load again |

| How the caller waits (timestamps and 2 probes, load 200 or more) | CPU per call, 2 clients | 32 clients |
| --- | --- | --- |
| Timer thread | 45 us | 54 us |
| Polls the clock, for up to 100 us | 53 us | 66 us |
| Polls with `sched_yield`, for up to 100 us (chosen) | 32 us | 38 us |

All three changes together, 32 clients, three alternating runs at a load of 100 to 500, in MiB/s:

| Pattern | Before | After |
| --- | --- | --- |
| Grid | 126, 121, 125 | 171, 282, 210 |
| Strided | 474, 613, 376 | 822, 953, 702 |

Not built: taking the interval to be zero when the metadata server runs on the same machine. It would
improve only single-machine benchmarks.

The code of those trials was not kept. The version in use takes the departure time just before the
`send` call, subtracts the time that the probe spent on the server's machine, and probes up to three times
in a row, but only after a probe that had to wake the server. On an idle machine with 8 cores and 4
servers on tmpfs, grid pattern:

| Version | Uncertainty of a probe | 2 clients, MiB/s | 8 clients, MiB/s |
| --- | --- | --- | --- |
| Timestamps, one probe | 38 to 180 us | 53, 60, 69 | 298, 232 |
| Up to three in a row | 10 to 35 us for the third | 188 | 532, 527 |
| Relaxed ordering | | | 1,315, 1,356 |

Wrong guess: that timestamps would make repeated probes unnecessary. The first `send` after a sleep runs
on cold caches, and that time lies between the two timestamps.

Kernel timestamps are wall-clock times. Each is converted from both the previous and the current reading
of the clocks, and the later result counts, which is safe under slew and under one step. A timerfd reports
steps, and the timestamp is then ignored.

## How often to probe

Drift widens the interval by 200 us per second. The first rule requested a probe whenever drift had
added 1 ms to the waits. On paper, 4,000 clients with 10,000 calls per second each would then send
125,000 probes per second, and a client with one slow first sample never replaced it. Now an eighth of
each wait counts as avoidable too, and the time between requests doubles from 1 ms to 200 ms, which
leaves a mean drift of 20 us. An idle client, a reader and an only writer request none. Drift counts from the
last sample, which may be that of a liveness probe.

The simulator found that a single probe delayed by seconds can put `latest` beyond the ticket's expiry.
No write could then be stamped, so no wait requested a new probe. A refused stamp now requests one.

## A probe interval that follows the client count

With 32 clients, that mean drift of 20 us was more than half of the wait. The limit exists for the server's
sake, so each probe's reply now has the cluster's client count, and the limit is 50 us per client, at most
200 ms. From 4,000 clients on nothing changes.

| 32 clients, 48 B per call, MiB/s, alternating | Before | After |
| --- | --- | --- |
| Library | 36, 41, 35 | 61, 76, 65 |
| Preload | 24, 29, 22 | 36, 37, 35 |
| FUSE (one run) | 10.4 | 10.1 |

A library call now takes 16 to 20 us. The floor is the best probe's transit time, 10 to 15 us. Preload adds
about 0.35 s per rank, part of it for its first 1,024 calls through FUSE and four delegations; with a threshold
of 0 the calls took 0.64 s instead of 0.73 s and the stall was equal. Through FUSE the wait is hidden: the mount's
thread spends more than three times as long in waking callers as in the handler.
