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
| Target of 100 ms, random order (chosen without readers) | 94% | 90% |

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
