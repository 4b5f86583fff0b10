# One flow control, scheduled by the receiver

Replaces the limits of [send-window.md](send-window.md) and [write-reservations.md](write-reservations.md). The rules
are in [protocol.md](../docs/protocol.md#flow-control). "Old" is commit abdb37c. Every run was verified.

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

## Results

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
for missing heartbeats, and all returned. The run was too short to find the cause. That tunnel delays the first packet to a peer after
half a minute of silence, by seconds if many machines start at once, and each server had 750 such peers. A grid run had not
ended when the machines were released.

On one loaded machine, one run each; shares of the link rate:

| Case | Share | Segments resent |
| --- | --- | --- |
| 40 servers at 16 MiB/s, 4,000 strided clients, queues of 2 s and 50 ms (old, on an idle machine: 27 and 89%) | 86%, 81% | 0.1%, 0.2% |
| 10 servers, 1,000 strided clients, 50 ms | 97% | 0.1% |
| 10 servers, 200 ranks on 20 mounts: segmented with 2 s; strided with 50 ms | 98%; 98% | 0.01% |
| 4 servers at 112 MiB/s with 4 readers, whose p99 was 39 ms | 99% | 0.01% |

## Bottlenecks that remain

- **Segmented, and the fixed cost: opens.** Once the writes have begun, the links run at 96 to 100%. Before that, 16,000 opens took
  3 to 7 s. The metadata server's machine handled about 25,000 requests per second, and its tunnel's single thread was saturated when
  it was sampled under a similar load. Nothing here addressed that.
- **Strided and grid: processors.** Data servers were 98% busy at 35 to 40 MB/s, of which the tunnel takes more than leasefs; for the
  grid, the client machines were saturated too. No run with plain TCP separated the two. On one machine, strided reaches 81 to 98%.
- **Small reads.** Their median is 23 ms: the target of 15 ms and a round trip. Borrowing an idle write channel in place of a new
  connection left the p99 at 300 ms. It is probably set by the first two seconds, when the clients' processors are saturated.
- **A late failure with one file** waits for copies of whole replicas over single links. On 50 servers it added 6.5 s. With eight stripes
  per server it added 1.6 s (16.6 against 14.9 s), but a strided checkpoint took 25.7 s in place of 19.8, and every small file would have
  that placement. So the default stays. Mirror pairs that change with the offset would avoid both costs, but change the striping that
  tickets and older clients assume; they were not built.
- **A slow link is not detected,** only a slow disk. And copies into a server bypass its window.
