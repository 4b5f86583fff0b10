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
