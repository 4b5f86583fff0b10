# Small reads during a checkpoint

## Problem

With `bench checkpoint --readers 4`, 32 clients and 8 data servers on one disk ([roofline.md](roofline.md)),
reads of 64 KiB had a median of about 35 ms and a p99 above 100 ms. The target is 20 ms. Timing the disk
reads in the servers showed the same figures: the device holds 128 requests of up to 4 MiB and serves
them in order.

## Tried: I/O priority

The scheduler can only reorder requests that have not reached the device. With fio, real-time priority
moved the p99 from 129 and 163 ms to 95 ms. Direct reads with that priority gave 119 ms in the data
server, against 155 ms. It also needs a capability.

## Chosen: bound the running writes while small reads arrive

Three checkpoints of 2 GiB, three alternating runs, each series on a new machine. The rate, in MiB/s, is
that of the worst checkpoint. A group is at most half of the limit.

| Series | Limit per server | Median, ms | p99, ms | Rate |
| --- | --- | --- | --- | --- |
| 1 | None | 36, 31, 36 | 127, 138, 105 | 1,355, 1,245, 1,095 |
| 1 | None, a sync per 16 MiB | 33, 30, 30 | 122, 97, 125 | 1,315, 1,121, 974 |
| 1 | 4 MiB | 5, 4, 3 | 32, 31, 30 | 1,240, 1,104, 1,021 |
| 1 | 4 MiB, a sync per 16 MiB | 4, 4, 5 | 38, 31, 36 | 1,188, 1,061, 989 |
| 1 | 2 MiB, a sync per 16 MiB | 3, 3, 3 | 24, 23, 22 | 1,255, 1,070, 982 |
| 2 | None | 30, 32, 34 | 125, 127, 153 | 1,369, 1,079, 1,085 |
| 2 | 8 MiB (chosen) | 5, 7, 8 | 40, 39, 51 | 1,451, 1,062, 1,077 |
| 2 | 2 MiB, a sync per 32 MiB | 3, 3, 3 | 34, 16, 21 | 1,310, 1,020, 986 |
| 2 | 1 MiB, a sync per 32 MiB | 2, 3, 3 | 14, 14, 14 | 1,185, 902, 844 |

On a machine whose disk had slowed down, 8 MiB gave 61 and 69 ms against 135 and 164 ms.

Only 1 MiB always meets the target, and it costs 13 to 22% of the rate. The stall matters more, so the
limit is the lowest one without a measurable cost. Eight servers on one disk still queue 64 MiB; a
server with its own disk queues an eighth of that, which was not measured. Wrong guess: that the cost
comes from the doubled number of flushes. Fewer syncs did not recover it.

The first read that meets a full queue still waits for it, so the maximum stays near 100 ms.

## Tried: a limit of 12 ms of throughput

A block trace showed that a read takes as long as the device's current batch, and that the device idles for
about 0.7 ms between batches. The fixed minimum of 8 MiB, not the 5 ms of throughput, decided the limit on a
shared disk. In commit e02629d the limit is 12 ms of the server's own throughput, and at least 2 MiB: about 3.5 MiB here,
and more than before for a fast disk with one server. Three checkpoints of 2 GiB, in the order run:

| Limit | MiB/s | p90, p97, p99, ms |
| --- | --- | --- |
| 8 MiB | 1,279, 1,578, 1,495 | 14, 22, 32 |
| 12 ms, also in the first 250 ms of writes | 1,123, 1,444, 1,507 | 9, 12, 35 |
| 12 ms | 1,118, 1,465, 1,511 | 9, 12, 28 |
| 12 ms, also in the first second | 987, 1,390, 1,528; 1,054, 1,416, 1,376 | 7, 10, 18; 7, 10, 28 |
| 12 ms | 863, 1,167, 1,282 | 8, 10, 13 |
| 12 ms, also in the first 250 ms | 867, 1,278, 1,222 | 9, 11, 15 |
| 8 MiB | 850, 1,218, 1,277 | 24, 38, 51 |
| 8 ms, also in the first second | 828, 1,322, 1,342 | 8, 9, 11 |
| 8 MiB | 1,078, 1,436, 1,360 | 15, 26, 35 |

On another machine, single checkpoints of 3 GiB reached 1,211, 1,172 and 1,021 with the second variant,
each straight after 1,440, 1,240 and 1,125 with 8 MiB. So on a shared disk the lower limit costs 3 to 12%
beyond the drift, while there are readers. A sync per 8 or 16 MiB again recovered nothing.

With 12 ms, every read above 20 ms ended in the first 250 ms of a checkpoint. Wrong guess: that these met
servers that had no limit yet. Limiting the first writes did not remove them, and was not kept. In that
period the 32 clients on the same machine fill their write buffers. With a `write_buffer` of 32 MiB the
p99 was 20 and 19 ms, against 33 and 24 ms; the default was not changed.

It was reverted. Alternating with version 0.1.0 at 4 GiB, the second checkpoint with readers ran at 1,221, 1,114
and 984 MiB/s against 1,883, 1,630 and 1,594, though with other changes too. The real job always has readers,
its stall matters most, and the p99 still missed 20 ms in most runs. The limit also follows a throughput that it
reduces itself, so a disk with a latency above 12 ms would end at the minimum, which was a quarter of the old one.

The limit alone, measured after that decision: a new cluster for each run, three checkpoints of 4 GiB, six runs
each in the order ABBA.

| Minimum | First checkpoint, MiB/s | Later ones | p99, ms |
| --- | --- | --- | --- |
| 2 MiB | 718, 724, 716, 715, 731, 725 | 1,005 to 1,099 | 16, 20, 19, 16, 19, 19 |
| 8 MiB (kept) | 847, 836, 843, 809, 853, 841 | 1,153 to 1,208 | 45, 49, 47, 47, 48, 43 |

So two of my reasons were overstated: the lower limit does meet the target on a new cluster (13 to 14 ms on
another machine), and it costs 10 to 15%, not a third. That is still too much of the stall.

## Tried: one larger write at a time

The trade-off belongs to the device. fio, overwriting with 8 jobs and direct writes of 1 MiB that are refilled
one by one, without any sync, beside 4 readers:

| Outstanding, MiB | 16 | 24 | 64 | 128 |
| --- | --- | --- | --- | --- |
| MiB/s of user data | 847, 913 | 1,224, 1,200 | 1,524, 1,356 | 1,851, 1,751 |
| p99, ms | 11, 11 | 20, 16 | 31, 35 | 55, 49 |

So neither continuous refill nor the absence of flushes helps: fio pays a third of its rate for the target.
Larger writes do better. In the variants below, a group may take the whole limit instead of half; *late*
also forms a log's next group only once the previous one is admitted. Four checkpoints of 2 GiB, in the order
ABCDDCBA twice, while the disk slowed:

| Limit | First checkpoint, MiB/s | Mean of the later ones | p99, ms |
| --- | --- | --- | --- |
| 8 MiB in halves (kept) | 1,584, 1,536, 1,407, 1,217 | 1,768 | 60, 43, 43, 33 |
| 4 MiB whole | 1,420, 1,315, 1,293, 1,174 | 1,672 | 32, 25, 23, 26 |
| 4 MiB whole, late | 1,416, 1,305, 1,287, 1,183 | 1,666 | 20, 18, 24, 18 |
| 8 MiB whole, late | 1,497, 1,212, 1,363, 1,228 | 1,669 | 36, 36, 37, 31 |

The third row halves the earlier cost, to about 6% for later checkpoints, but is neither free nor always within 20 ms.
Caching large regions around each small read was not built: it lowers the p99 only if the readers soon have
their whole file in the cache.

## Where the slowest reads wait

Temporary timestamps in the client and in the READ handler, a CPU profile and a block trace; new clusters, checkpoints
of 4 GiB. The handler's time before the disk read (index, version, budget) was normally 0.1 ms and at most 3.4 ms.

| Reads of | When | Where |
| --- | --- | --- |
| 30 to 150 ms | The first 0.5 s of a cluster's first checkpoint | Mostly before and after the handler. In one profile, 75% of all 32 cores cleared huge pages: the clients' write buffers, and the servers' receive buffers, on the I/O threads that also carry READs. This virtual machine returns free memory to its host, so a page takes milliseconds. A first READ also connects then, and a server that has seen no READ has no write limit. |
| 20 to 40 ms | Throughout | Two batches of the device. Its queue has 256 descriptors, one per memory segment and two per request. About 30 writes of 1.5 MiB and the metadata of their syncs fill it, so a read waits one batch in the scheduler (p90 11.5 ms) and another in the device. |
| Up to 109 ms | After a deletion | Runs with [discards of spares](space-reclamation.md) had a p99 of 40 to 91 ms, against 28 to 38 ms without most of them. |

Tried against the first row, and not kept. Two runs each, against a p99 of 37 to 51 ms:

| Variant | p99, ms | Reads with more than 10 ms outside the handler (unchanged: 7 to 12) |
| --- | --- | --- |
| A receive budget of 64 MiB instead of 256 | 35, 38 | 1, 2 |
| A reservation lasts until its write is durable | 35, 38 | 2, 2 |
| The read channel is connected in advance | 34, 35 | 9, 3 |

They remove some outliers, but the device then sets the same p99. Without huge pages, the checkpoint ran at 916 MiB/s
against 1,190 (one run, with other changes). A separate I/O thread for small READs was not built.

## Chosen: form a group after its admission

Groups were formed as soon as 1 MiB was queued, and then waited for the limit. A log now waits first, and takes what has
accumulated, so the same bytes need fewer requests and syncs. Two checkpoints of 4 GiB, in the order ABCCBAACB:

| Variant | First, MiB/s | Second | Median, ms | p99, ms | Reads above 20 ms |
| --- | --- | --- | --- | --- | --- |
| Formed early, 8 MiB | 1,119, 1,121, 1,073 | 1,587, 1,619, 1,835 | 11, 11, 11 | 35, 43, 42 | 19, 16, 16% |
| Formed late, 8 MiB (chosen) | 1,312, 1,206, 1,030 | 1,942, 1,912, 1,695 | 9, 8, 12 | 37, 46, 40 | 13, 13, 18% |
| Formed late, 6 MiB (`577df81`) | 1,090, 1,073, 1,153 | 1,630, 1,568, 1,743 | 7, 8, 6 | 32, 33, 34 | 7, 9, 7% |

Late groups alone gain 7 to 10% of the mean rate (4% in an earlier series), and the lower limit spends that on latency. It
was committed first and then reverted, because the stall matters most and the target is missed either way: on this day the disk needed 20 ms for the 48 MiB of eight servers. With 4 MiB and other changes, single
runs had a p99 of 25 and 30 ms. Returning the permit while a log preallocates was no better (1,198, 1,191
against 1,221, 1,250).

## Behind full links

`tools/link_limited_stall.py --servers 8 --link-mib-s 48 --seconds 5 --clients 80 --readers 8` on a loaded machine, alternating, with stalls of 5.1 to 5.2 s:

| `trust_clock` | Median, ms | p99, ms |
| --- | --- | --- |
| `true` | 17, 18 | 57, 65 |
| `false` | 49, 49 | 137, 134 |

A READ waits once in the queue in front of its server, which holds 15 ms or two grants of 1 MiB. The clock query of an untrusted server passes the peer's queue and then its own, so
it triples the latency. No promise allows dropping it, and a shorter queue would leave the link idle between grants. The target of 50 ms is missed on links this slow.

The reader's own probe of the metadata server followed its READ, which added that server's round trip. Both now run together: the view only has to be current at
some time during the call. That was not measured, because the metadata server is idle in this setup.
