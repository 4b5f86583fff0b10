# One flow control, scheduled by the receiver

Replaces the limits of [send-window.md](send-window.md) and [write-reservations.md](write-reservations.md). The rules
are in [protocol.md](../docs/design/protocol.md#flow-control). "Old" is commit abdb37c. Every run was verified.

## Problem

With no fault, a strided checkpoint of 4,000 clients on 200 separate servers lost leases and failed. Seven limits acted
on one WRITE, and none bounded what all clients together sent to one server in small batches: 64 KiB per connection
needed no reservation, which is 250 MiB per server, or 5 s of its link.

## Why the earlier receive window failed on separate machines

[That window](receive-window.md) aimed for a queue of 2 ms plus a round trip and jitter. This explanation is inferred
from its figures and from the runs below; its code was not run again.

- **The target was shorter than one batch.** At 1 Gbit/s a batch takes 8 ms, so the window was about two batches. Where
  the senders' links or processors are saturated too, k batches per pair of links keep them busy for about k / (k + 1)
  of the time. Its runs on separate machines were of that kind, and the effect shows on one machine as well: see "Two-sided" below.
- **It paid that price always,** also with no reader to gain from it.
- **The readers shared the writers' machines,** and no receive window shortens the queue in front of a sender's link.
- Small batches bypassed it, so it would not have prevented the collapse either.

## Where the time went

20 one-core data servers at 400 Mbit/s and 4,000 strided clients on 10 two-core machines have the connections per
server and per machine of the full scale. The links need 13.7 s. Counters of all machines were sampled twice per second.

| Code | Stall, s | Timeline |
| --- | --- | --- |
| Old | 65.1 | 4,487 reports of an isolated client; healthy servers down three times |
| Receive window, and at most four PINGs per second and client | 58.2 | No report. 19 servers were done after 25 s; one fell from 19 to 2 MB/s, with its processor saturated |
| Also at most 500 PINGs per second and cluster | 26.9 | Servers at 95% of their processor and 40 MB/s; a queue of 20 ms; 0.1% of the segments resent |

Wrong guess: that queues were the whole cause. In a closed system all clients end up waiting for the slowest server, and
each then checks whether it is alive. That server sent 17,000 packets per second and received almost no data. So failure
detection needs a rate limit for the cluster, not only for each client.

## Choices

One machine, `tools/link_limited_stall.py`, one run each, while other work kept its 32 cores busy. Shares of the link rate.
**One-sided**: 10 servers at 16 MiB/s, 200 clients, segmented, a queue of 50 ms. **Two-sided**: 6 servers and 6 client
machines at 32 MiB/s, 120 clients.

| Variant | One-sided | Two-sided |
| --- | --- | --- |
| Old | 88% | 88% |
| Target of 20 ms, grants in the order of arrival | 86% | 73% |
| The same, at least 3, 4, 6 grants outstanding | 82, 91, 86% | 63, 73, 73% |
| Target of 20 ms, random order | 98% | 71% |
| Target of 100 ms, random order | 94% | 90% |
| 30 ms, or 100 ms below eight grants; the fastest recent transfer counts (about the final rule) | 98%, with readers | 87% |

- **The signal is the time from a grant to the first byte of its WRITE.** It needs no probes, and unlike the time to the
  last byte it does not depend on the batch's size or on TCP's slow start. The last byte only bounds the window behind
  a queue that is shorter than the target.
- **Random order.** Requests reach all servers in about the same order, so all servers waited for the same clients at once.
- **No send window on the wire.** A client only limits the memory of its sealed batches.
- **The backlog limit starts small.** Derived from an estimate that started at 256 MiB/s, it let a slow disk collect all
  buffers of the clients, and its detection took 2 s longer in the simulator.
- **One frame for several batches was not built.** Batches that share a grant already share a system call and packets.
- **Clients with the most left to write cannot be favoured directly,** because a client does not know what its program will
  write. Each request counts by itself, so a longer backlog gets a larger share.

## What the larger runs changed

| Observation | Change | Effect |
| --- | --- | --- |
| Behind the queue of the 400 Mbit/s links, a target of 100 ms made clients send 10 to 25% more than arrived | 30 ms, unless the window holds fewer than eight grants | 2 to 7% |
| While 1,000 clients read from 50 servers, five healthy servers missed their heartbeats in 12 minutes | Large replies pass a scheduler too | None on 50 or 200 servers afterwards; reads at 1,370 to 2,150 MiB/s, before 1,330 to 1,900 |
| 4,000 strided mounts sent 1.2 million GETSPACE in 85 s, and the links ran at 10%: on disks of 8 GiB, the base grant was smaller than a record | The client predicts periodic writes | 33.7 s for the whole checkpoint |
| On one machine with saturated processors, strided writes took 40% longer than with the old code. Scheduling delays looked like a queue, and the window stayed at its minimum | A delay that another transfer has just avoided does not count; an allowance per connection | No measurable gain there |
| The same | No window for clients on the server's machine | 4.2, 2.8, 2.5 s against 3.7, 2.8, 2.3 s for the old code, side by side on a loaded machine |
| 1,000 clients per server behind 4 MiB/s and a queue of 2 s, on one machine: verified at 98% of the links, but servers were marked down 8 times | Small replies are scheduled too once they are frequent | Once; 97%. One run each |

Clients on other machines with saturated processors still pay for a RESERVE per small batch. Kernel receive timestamps at both
ends would separate such delays exactly; that was not built.

## First results

Separate virtual machines with a tunnelled network and a round trip of 2 to 3 ms; their processors differ by a factor of two.
Data servers have one core and 400 Mbit/s. Each client machine has two cores and 40 mounts. The links need 13.7 s, or 6.9 s for
the grid. Stalls are in seconds. Old and new ran one after the other on the same 50 servers, not alternately. The old
figures for 200 servers come from an earlier run on other machines. The new ones are from several commits of this work.

| 50 servers, 1,000 mounts | Old | New |
| --- | --- | --- |
| Segmented | 15.8, 16.6 | 15.6, 15.1 |
| Strided | 34.0 | 19.6 |
| Segmented with 25 readers; their p99 | 16.9; 302 ms | 15.1; 92 ms |
| Library, Zipf exponent 0.5 | 16.3 | 16.1 |

| 200 servers, 4,000 mounts | Old | New |
| --- | --- | --- |
| Segmented | 29.7, 20.8 | 17.5, 17.6; 16.4 with a later commit |
| The same with 25 readers; their p99 | | 20.0; 309 ms. 19.6; 300 ms |
| Three in a row with readers, after the start of a drain; p99 | | 17.6, 17.1, 18.7; 154 ms |
| Segmented, library | 16.8 | 19.5 |
| Strided, library | Failed twice | 29.3 |
| Strided | | 33.7; 29.0 with a later commit |
| Grid | 89 | 42.3; 29.8 with stamp leases |
| 1 GiB in records of 262 B, library | | 27.1 |
| Four files; a server hangs at 85%; one is killed at 50% | | 20.9; 21.1. Without a fault 20.0 |
| A data server and the metadata server are killed | 20.5 (library) | 17.8; intact after a power loss everywhere |
| One file; a server hangs at 85% | 24.6 | 22.5. Without a fault 17.5 |
| 4 KiB to each of 4 files | 4.4, 4.6 | 4.8, 4.6, 4.8 |

No lease was lost, and the logs that were read show no healthy server as down, slow or unreachable.

A last run of commit 29368f3 on 303 other machines of the same kinds, through mounts, also had path prefetching and compression:

| Workload | Stall, s | The slowest rank's opens, s |
| --- | --- | --- |
| Segmented, three in a row | 17.9, 18.6, 18.3 | 6.9, 7.5, 5.2 |
| The same with model data (WRF output) | 14.8, 17.2, 12.2 | 8.5, 9.6, 5.5 |
| Strided | 26.4 | 3.8 |
| Grid | 35.4 | 6.0 |
| 4 KiB to each of 4 files | 5.0, 5.0, 4.4 | 4.4, 4.0, 4.0 |

It had no false alarm either. Fewer requests per open did not shorten the opens, so the request count alone does not explain them.

On 951 machines, 3,750 mounts wrote 64 GiB to 200 servers at 200 Mbit/s, for which the links need 27.5 s. Segmented took
35.7 s, with a p99 of 234 ms for the readers, and strided 47.8 s. Both were verified. **Healthy servers were marked down 24 times**
for missing heartbeats, and all returned. [metadata-packet-rate.md](metadata-packet-rate.md) has the probable cause. That tunnel delays the first packet to a peer after
half a minute of silence, by seconds if many machines start at once, and each server had 750 such peers. A grid run had not
ended when the machines were released.

On one loaded machine, one run each; shares of the link rate:

| Case | Share | Segments resent |
| --- | --- | --- |
| 40 servers at 16 MiB/s, 4,000 strided clients, queues of 2 s and 50 ms (old, on an idle machine: 27 and 89%) | 86%, 81% | 0.1%, 0.2% |
| 10 servers, 1,000 strided clients, 50 ms | 97% | 0.1% |
| 10 servers, 200 ranks on 20 mounts: segmented with 2 s; strided with 50 ms | 98%; 98% | 0.01% |
| 4 servers at 112 MiB/s with 4 readers, whose p99 was 39 ms | 99% | 0.01% |

## What the machines can do

`tools/network_limit.py` on 20 servers and 10 client machines, with 400 Mbit/s and no disk. It is Python, and each message has its own
grant. One run each; times are of the median and the slowest server.

| Connections per server | Messages | The links need | Time, s | Share of the links | Server's processor |
| --- | --- | --- | --- | --- | --- |
| 160 | 1 MiB | 13.4 s | 14.1, 14.5 | 93% | |
| 4,000 | 47,008 B | 15.0 s | 16.7, 18.7 | 80% | 85 to 90% |
| 4,000 | 16,000 B | 6.4 s | 8.7, 10.4 | 61% | 99% |

So with the messages of the strided and grid patterns, plain TCP alone misses their targets of 85 and 80% on these machines.

## Small records

Wrong guess: that packets were the cost on the data servers. On 50 servers, the tunnel took 22% of the core for strided records and 25% for
segments, and leasefs 15 and 8%. The rest of the 91% was in the kernel, which the syncs of small groups kept busy.

| Attempt | Measured on | Effect |
| --- | --- | --- |
| A grant also covers what was sealed during its wait, and small batches count a quarter in the send window | 200 servers, together with fewer probes | Strided 24.5 and 27.1 s against 26.4; grid 28.8 against 35.4 s. Not measured alone |
| Small WRITEs are held for up to 100 ms while the link is saturated | 20 servers, 400 mounts, old then new | Servers 58 to 79% busy, from 93 to 99%. Strided 17.3 and 15.9 s against 17.4 and 16.6. The grid did not change, because its links were not saturated |
| The mount does not poll `/dev/fuse` | Grid, 40 mounts per two cores | 10.9, 11.5 s against 12.8, 13.5 before and 12.2, 11.4 after. Kept only for a contended processor, where 20 servers then showed no clear gain: 15.8, 16.1 against 15.6, 18.3 s |
| `SCHED_BATCH` for the mount | The same | 13.5, 13.6 s; without polling 11.8, 11.5. Not kept |

- **One frame for several batches was again not built.** Those of one grant already share a system call and packets.
- **The hold precedes admission.** A wait inside the log would count as disk latency, and make a busy server look slow.
- **The grid is bound by the clients.** A machine's 84,000 writes of 4 kB take 11 to 13 s of both cores even without a rate limit, at about
  five context switches each. On the development machine the same write costs 70 us in all. The profile is flat.

## Slow links, stragglers and copies

One loaded machine unless stated, one run each.

| Observation | Change | Effect |
| --- | --- | --- |
| A link that is 20 times slower held up a whole checkpoint | It counts as slow if it alone is saturated for 2 s, and most others have carried four times its rate | In the simulator the checkpoint leaves it |
| With one heavy rank behind its own link, a healthy server counted as slow once | The others must also see a quarter of its delay | Not seen in three further runs, but neither in four without the change |
| On separate machines, a server that kept up with its link counted as a slow disk once the others held their writes | The others are at most as fast as their saturated links | Reproduced and fixed in the simulator |
| 4,000 ranks read a header from one server, which then missed a PING and was left | A server that serves reads is not idle | Seen once |
| Six servers at 4 MiB/s behind 2 s, one killed at 80% of 16 s: copies kept 24 MiB in flight, and 20 reports of unreachable servers started more copies | A window for each copy session | 25.1 s and no report, from 66.8 s |

Copies do not use the receive window: their delay includes the source's disk. A window for all sessions of a server together would
serialize copies from slow disks.

Ranks with Zipf exponents of 0.5 and 1 reached 91 and 96% of 10 servers' links. With client links as slow as the servers', the heaviest
rank's machine is the limit: 58%, and 31 to 39%.

After 15 idle minutes, a strided checkpoint of 48 ranks on 12 mounts took 8.14 s, against 8.15 to 8.19 s before and 8.17 s after. The links
needed 8 s. That was not run at full scale.

## Results at full scale

Commit 7fd0f2d on 304 machines; [performance.md](../docs/performance.md) has every run. Of the targets, only the cost of a fault is met.
Segments sent twice fell from 2 to 7% to 0.02 to 0.2%, and 0.7% in the last runs. The drain had ended before the strided runs that finished.

| Miss | Measured bottleneck | Attempts |
| --- | --- | --- |
| Segmented, 87 to 89% | The links; plain TCP reaches 93% on 20 servers. With readers and a drain, a few servers with saturated processors finish 2.5 to 3.5 s late | Fewer metadata requests; paced opens |
| Strided, 52 to 61% | Processors; plain TCP reaches 80% on 20 servers. At 200 Mbit/s, 87% in one run | Shared grants; a larger window for small batches; coalesced log writes |
| Grid, 21 to 22% | The clients' processors | The same; less polling in the mount |
| Fixed cost, 4.2 to 4.5 s | At least 17 requests per rank at 15,000 per second | [Fewer requests; paced opens](metadata-packet-rate.md) |
| Readers' p99, 107 to 182 ms | Not established; 48 to 52 ms on 20 servers. The metadata server's latency is suspected | Readers on a machine of their own; fewer metadata requests |

Pacing costs about 0.07 s where the metadata server is not the limit: fixed costs of 1.14, 0.93 and 0.73 s on one loaded machine, against
1.06, 0.89 and 0.64 s.

### Open defects

- **One of four strided runs at 400 Mbit/s failed with `EIO`.** One client machine had both cores saturated and resent 10% of its segments for
  10 s. Twelve of its 40 mounts lost their leases, and the files were marked incomplete. The renewals probably waited in TCP's exponential
  backoff; the larger window for small batches may contribute. Metadata connections now have `TCP_THIN_LINEAR_TIMEOUTS`, which no
  cluster run has tested. On one machine, 20 idle mounts lost half of their packets to the metadata server for 70 s. In three runs, 0, 0 and 6 leases
  expired without the option, and none with it. At a loss of 30%, none expired in either case. That is too few events to call it a fix.
- **The grid at 100 Mbit/s did not finish in 80 s.** Healthy servers were marked down about 85 times, as not connected or without
  heartbeats, and one lease expired. It was the last run, after all faults and two changes of the link rate. The cause is not established.
  The marks began while the ranks wrote. Client machines then sent 30 to 42 MB/s each for 70 s, where the servers' links carry 25, so the
  receive window did not bound the traffic. Reproduce it first with about 20 servers at that rate.
- At 200 Mbit/s one server counted as a slow disk. Its processor had been saturated earlier, so that may have been wrong.
