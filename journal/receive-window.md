# A receive window that follows the queue in front of the link

Built in commit 279a058, and [reverted](#on-separate-machines).

## Problem

On saturated links, small reads had a p99 of 214 to 308 ms, and 50 to 200 servers reached 76 to 87% of the link
rate. Interface counters showed two causes. Each server granted 96 MiB at once, which filled its link's queue
until packets were dropped. Yet other links idled: a client held its send window, mostly one batch, while it waited
for one server, so with 5 to 20 clients per server some servers had no request.

## Method

`tools/link_limited_stall.py`; figures are shares of the link rate. **One-sided**: 10 servers at 112 MiB/s, 200
clients, 10 readers, 5 s of data. **Two-sided**: no readers, and the clients are on 10 machines with the same link
rate, so both ends must be saturated. Each figure is one verified run. Up to four clusters ran at once, and
(\*) marks runs that had less than 35% idle processor time, which mainly raises the p99.

## What was tried

From the second row on, a client sends RESERVE before it takes its send window, so all its sealed batches wait
at their servers.

| Server's window | One-sided | Readers' p99, ms | Two-sided |
| --- | --- | --- | --- |
| 96 MiB, RESERVE inside the send window (before) | 76% (\*), 84% (\*) | 304, 194 | 82% (\*) |
| Never shrinks | | | 86% (\*) |
| Shrinks unless one PING in 35 ms is under 4 ms | 87% (\*), 62% (\*) | 102, 210 | 66% (\*) |
| The same with 200 ms | 82% (\*) | 137 | 74% (\*) |
| Shrinks if two PINGs are equally late; (a) | 91, 95% | 21, 15 | 77% (\*), 78% (\*) |
| The same without (a); grows 25 or 50%, shrinks 12% | 96% | 88 | 88% |
| Target of 4 ms + 8 x jitter; (a) | 90% | 38 | 87% |
| The same without (a) | 98% | 35 | 88% (\*) |
| 2 ms + round trip + 6 x jitter; sheds the excess bytes | 98% | 26 | 89% |
| The same; shrinks by a fifth per round trip (279a058) | 97% | 28 | 90% |

(a): the wait for the grant counted as latency in the client's send window, which kept that at one batch.

- Wrong guess: that a few milliseconds of queue always suffice. When the senders' links are saturated too, arrivals
  are irregular, and only a long queue keeps the link busy. The difference between two simultaneous PINGs measures
  that irregularity. So the stall has priority there, and the median probe still takes 31 ms.
- A window derived from the receive rate was not built. It lowers the rate that it follows, and whole batches
  give a usable sample only every few tenths of a second.
- A PING reply behind the writer's own payload counted as jitter, which enlarged the window, and so the number of
  such writers. With 60 clients at 32 MiB/s, excluding it gave 97% and no dropped packet, against 90% (\*) and 1,098.
- Shrinking on every late probe oscillated: 75% in the unit test with a round trip of 80 ms. Adding the round trip
  to the target gave 87%, and one reduction per round trip more than 90%.
- Shedding the estimated excess bytes needs more code, and left 6 MiB granted on a slow link, against 2.
- Strided batches of 47 kB need no RESERVE. Requiring it above 16 KiB from clients with a backlog gave 91 to 92%
  on 50 servers at 16 MiB/s, against 94%, and still 340,000 to 370,000 dropped packets, against 450,000. Probably
  even the smallest window overflows that queue of 1 MB. Not kept.

## Before and after

The first eight rows above were measured while sockets still had BBR's pacing timer. These pairs have the same code
otherwise, and the link-limited ones ran side by side or in a row. They are single runs.

| Case | Before | After |
| --- | --- | --- |
| One-sided, 8 s of data | 97% | 98% |
| Its readers' median and p99, ms | 25, 138 | 4, 26 |
| Two-sided (\*) | 92% | 87% |
| 10 servers at 16 MiB/s, 600 clients, a queue of 5 s | 84% | 99% |
| 50 servers at 16 MiB/s, segmented | 87% | 87% |
| The same, strided (\*) | 88% | 88%; an earlier variant 79% against 89% |
| 10 and 200 servers at 8 MiB/s | Not repeated; 78 and 76% in [failure-stall.md](failure-stall.md) | 92 and 83% |
| 10 servers at 32 MiB/s, 10 s of data, one hangs after 95%; stall, s | 14.0 | 13.3 |
| One disk, 8 servers, 32 clients, MiB/s | 780, 1,072; 789, 1,108 | 852, 1,217; 863, 1,291 |
| tmpfs, 200 servers, 4,000 clients, MiB/s | 2,838, 2,840; 1,552 (b); 3,091 | 1,553 (b), 2,682; 2,749; 2,426 |

(b): the first run of a series, with two to three times the client CPU time.

## What remains

- Where processors are the limit, as in the last row, the change costs about 10%. Probes and the smaller allowance
  without RESERVE were not separated.
- Wrong guess: that the gain on the 50 servers needs TCP pacing. In one run each, alone on the machine, they reached 86% with 27,000
  dropped packets, and 93% with 3,000 when `SO_MAX_PACING_RATE` turned pacing on. Without pacing and with a queue of
  200 ms, the share rose only from 83% (\*) to 86% (\*). But pacing from a connection's first large payload, alternating
  on the idle machine, gave 90, 94 and 93%, against 94, 93 and 94% without. Side by side, it gave 80, 88 and 85%
  against 87, 89 and 88%. It was not kept.
- No false heartbeat timeout was reproduced, also not with the old code and the queue of 5 s. Those of
  [separate-machines.md](separate-machines.md) remain unexplained.

## On separate machines

5 data servers and 100 clients on 5 further virtual machines, with 2 cores each and a tunnelled network with a round
trip of 2 ms. The runs alternated, and all were verified. "Before" is commit 789bb43, so other changes are included.

| | Before: stall, s | Readers' p99, ms | With the window: stall, s | Readers' p99, ms |
| --- | --- | --- | --- | --- |
| No rate limit, 3,070 MiB | 8.12 (the first run), 5.60, 5.91 | 146, 133 | 5.06, 5.10, 6.04 | 264, 236 |
| Servers at 1 Gbit/s, 2,000 MiB | 7.27, 7.11, 7.15 | 270, 253, 250 | 7.34, 7.86, 7.10 | 179, 214, 197 |
| All machines at 1 Gbit/s | 7.45, 7.37, 7.33 | | 7.55, 7.59, 7.67 | |

The window and the clients' TCP pacing by themselves, with all machines at 1 Gbit/s and 5 readers:

| | Stall, s | Client CPU, s | Readers' median, ms | p99, ms |
| --- | --- | --- | --- | --- |
| Neither (kept) | 7.28, 7.38 | 4.3, 3.9 | 51, 50 | 262, 324 |
| Pacing | 7.31, 7.37 | 3.7, 3.5 | 38, 39 | 311, 254 |
| Window | 7.80, 7.77 | 4.7, 4.5 | 39, 45 | 327, 302 |
| Both | 8.34, 7.67 | 4.5, 4.1 | 16, 32 | 267, 258 |

So the window was reverted. Its gains appear between network namespaces, where the round trip is nearly zero: there
the p99 reached 16 and 19 ms on an idle machine. Here it costs 4 to 14% of the stall, and the p99 stays ten times the
target. The fixed budget has also run on 200 separate servers, and the window has not. It deserves another trial on
a physical network with a round trip far below a millisecond.
