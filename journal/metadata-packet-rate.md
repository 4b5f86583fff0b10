# The metadata server's packet rate

Separate virtual machines as in [flow-control.md](flow-control.md). Every checkpoint was verified.

## Problem

With 4,000 mounts and 200 data servers, the slowest rank's opens took 4 to 10 s, the fixed cost was 4.4 to 5 s, and small
reads had a p99 of up to 309 ms. Earlier guesses were the mount's reads of `/proc`, and the tunnel's first packet to a peer.

## Cause

Each machine sampled its processor, its tunnel and its packets twice per second, and the metadata server its requests by method.

| Observation | Figure |
| --- | --- |
| Plain TCP, 4,000 connections to one machine, 8 requests and replies of 64 B each | 0.99 s, or 32,000 per second |
| The metadata server, with etcd on the same tunnel and real replies | About 15,000 requests per second, with the tunnel's one thread at 90% |
| A rank's requests for four files | 4 STATPATH, 4 OPEN, 1 STAT, 4 commits, 4 closes, and up to 4 probes |
| 1,000 mounts | Opens of 0.6 s and a fixed cost of 0.8 to 1.0 s, on the same client machines |
| The client machines during the opens of 4,000 | A quarter busy |

So the time is the request count divided by that rate: 2.3 s for the opens alone. It is not the mount. Three things made it worse.

- **Lockstep.** In a closed loop every rank advances at the same speed, so all get their fourth file at the end, and the links idle
  until then. Likewise all ranks of a strided checkpoint ended together, and their 32,000 commits and closes took another 3 s.
- **Background traffic** kept that machine at its limit for the whole checkpoint: up to 20,000 clock probes per second, and stripe
  updates to 200 servers every 11 ms.
- **The journal shares the queue.** An append then took 150 to 400 ms, and so did heartbeats and the renewals of readers' views.
  The machine resent up to 5% of its segments. A heartbeat that is lost three times is 1.4 s late, which probably explains the 24
  false alarms on 951 machines. Their metadata server's samples were not kept, and that size was not run again.

Wrong guesses: that clients polled the standby servers, which hold LOCATE for two seconds already; and that the slowest rank's opens
measure the loss. The links were full from the third second on.

## First attempt: fewer messages

| Change | Saves, with 4,000 clients |
| --- | --- |
| One probe verifies all stamps that precede it | 3 probes per rank |
| A probe that only narrows the interval waits for 400 round trips | Up to 18,000 per second |
| An idle client probes after 1.4 s, not 1 s | 1,600 per second |
| Calls from 256 KiB ask for a stamp lease only from 8 per second | Most of 10 requests per segmented rank |
| A file with 256 writers raises its margin threefold, not by half | Repeated rounds of 4,000 callbacks |
| Stripe updates are limited to 2,000 per second during a burst | Up to 16,000 per second |

These counts are computed, and the changes were measured only together. During the writes the tunnel fell to 60% and requests took
20 to 40 ms. The stall did not move: 18.1 and 17.9 s against 17.9, 18.6 and 18.3, and a fixed cost of 4.7, 4.6 and 4.3 s against
5.0, 5.0 and 4.4. Strided took 24.5 and 27.1 s against 26.4, and the grid 28.8 against 35.4 s.

## Second attempt: no lockstep

The requests cannot be avoided, but they can overlap with the transfer.

| Option | Verdict |
| --- | --- |
| Admit a fixed number of clients to any request, until they have been idle for 50 ms | Not built: 4,000 ranks that each call `stat` once would take 0.8 s on any hardware |
| Serve clients that were just answered first | The queue is in the network and the journal, not in the server |
| While 256 OPENs for writing are in progress, a client's first one on a shared file waits | Chosen: it needs no estimate of the capacity, and other users never wait |
| Data servers grant in the order of the clients' starts | All servers would wait for the same eight clients |
| Each client draws an offset that makes up two thirds of its position in every server's queue | Chosen |

[flow-control.md](flow-control.md#results-at-full-scale) has the results.

## Late heartbeats

The rule for congestion needed a quarter of the servers to be silent at once, whereas packet loss delays a few at random. Now the
timeout is twice the third longest delay that other servers have survived in the last 8 s. A single late server extends nothing.

## Third attempt: what a mount sends

The samples of the 303 machines in [time-table](time-table.md) show 14,000 to 19,000 packets per second while nothing runs: three for each renewal, idle probe, heartbeat and
server probe. The opens raise that to 60,000 to 100,000. A trace of the server's frames on one loaded machine gave these requests per mount, for four files:

| Requests | Needed | Seen | Cause | Change |
| --- | --- | --- | --- | --- |
| OPENPATH | 4 | 4 | | |
| STAT, STATPATH, OPEN | 0 | 4 to 8; 4.5 on the 303 machines | Read from the code: if a directory's GETATTR came more than 2 ms after its LOOKUP, the mount dropped the prefetched path and layout | No time limit inside a path, where the call cannot have ended |
| PROBE of a client whose OPEN is paced | 0 | Up to 2 per second | A pending call shortened the interval | Only until one probe has been answered; a failover may then start 0.9 s later for such a client |
| LAYOUTCOMMIT | 4 | 8 to 9 | `close` commits, and RELEASE closes the layout | None: a later close would make the rename flush every layout |
| GETSPACE | 0 | 7 on the 303 machines, with a median above 30 ms | Small disks. Each reply waited for the journal, and a write call for the reply. | Answered at once under the leader lease |
| SETSTAMPMARGIN, LEASESTAMPS | | 4 to 8 each | | Not changed here |

Idle probes stay, although they are a third of the idle packets: a failover from a silent server waits for every writer to notice it.

On 303 other machines afterwards, the median GETSPACE took at most 0.1 ms in the server. A checkpoint sent 300 to 2,000 STATPATH in place of about 6,000, and at most 5,600 STAT,
of which 4,000 may precede its start. The opens still took up to 15 s. Other changes were part of those runs.
