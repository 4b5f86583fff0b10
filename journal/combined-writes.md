# One WRITE for many batches

The rules are in [protocol.md](../docs/design/protocol.md#flow-control). What this costs a data server is in [data-server-scaling.md](data-server-scaling.md).

## Problem

On 303 machines a strided checkpoint sent 2.8 million WRITEs of 47 kB, and the grid 4.2 million. The servers' single cores were 76% busy, at 15 to 44 CPU-s per GB
against 8.6 for segments. On one machine, 4,000 clients had become 20 to 40% slower since 8280f62. [small-batches.md](small-batches.md) and
[flow-control.md](flow-control.md) had rejected one frame for several batches three times, because those of a grant share a system call. That overlooked the replies
and clock queries, which leave one by one.

## Design

| Choice | Alternatives |
| --- | --- |
| The frame lists the sizes of its payload's parts, and the receiver places each at a block boundary | Padding on the wire costs 4.5% of the link for 47 kB and 64% for 5 kB. Unaligned parts need a second pass for their checksums, and a copy for the disk. |
| A WRITE takes its parts when it leaves, after its grant | When the RESERVE leaves, a rank has sealed only its first file's batches. |
| One reply, when all parts have ended | A reply per part is the cost to be removed. A stalled disk therefore fails its parts at once; before, it answered only when it returned. |
| One write and sync per log, shared between WRITEs | One per WRITE needs one log per disk. Segments, compaction and copies are all per replica, and a journal in front of them would write each byte twice. Not built. |
| While the write throttle limits a client, a WRITE has one part | A larger one could outlast its ticket. |

## What meets in a frame

A rank of the 64 GiB checkpoint has 3.6 records for each server, in all four files together. That is the limit, whatever the protocol. 400 clients with their own
connections and 20 servers at 8 MiB/s have 3.1 (`tools/link_limited_stall.py`, one run each on a loaded machine, verified):

| | kB per WRITE at 6dcdf17 | Now | Share of the links, before and now |
| --- | --- | --- | --- |
| Strided | 45 | 116 | 95%, 96% |
| Grid | 30 | 83 | 96%, 94% |

Where the links are not the limit, grants come at once, and only what is sealed together meets. Nothing was run on separate machines, or with erasure coding.

## Which WRITEs may wait

Without a wait for a grant, a WRITE must wait for something else to grow. But a client that syncs in a loop would lose its throughput by each delay.
1,000 clients in 8 processes and 50 servers, 1 GiB strided, 47,700 batches:

| A WRITE waits for the previous reply if | WRITEs | |
| --- | --- | --- |
| The process has 32 running WRITEs | 10,700 | Also delays 16 ranks that sync small files |
| The layout has 16 batches, or the process 8 MiB | 38,100 | Wrong guess: the send window keeps the backlog below that |
| The layout has 4 batches, or the process 2 MiB | 12,900 | Kept. While its commit waits, a layout needs 16, so that a small scattered transaction is not held. |

The same flag lets the server hold a WRITE, which replaces the rule of a saturated link and a grant wait of 200 ms. The hold grows with the server's connections,
so an only client is never delayed. Its price: many clients that each sync 2 MiB or more in a loop wait up to that hold per sync. That was not measured.
A limit of an eighth of the transaction's age would bound it, but a rank's short burst would then share nothing. Not built.

## The receive window must count what joins later

At first the server counted only the reserved bytes. In the simulator, a rack at a tenth of its speed then had a queue of 300 ms while no RESERVE waited, so one of
its servers was found 3 s after the others. The server now adds the recent mean growth to each small grant. With that, a WRITE may grow to 256 KiB, not only fivefold.

## Results

An idle virtual machine with 32 AMD EPYC cores, 200 servers on tmpfs, 4,000 library clients in 32 processes, untrusted clocks. Three alternating runs, all verified.
Each build also has the other changes of its time.

| | Segmented, 8 GiB, s | Strided, 4 GiB, s | Its WRITEs |
| --- | --- | --- | --- |
| 8280f62 | 2.53, 2.69, 2.48 | 2.94, 3.06, 2.72 | 190,000 |
| 6dcdf17 | 3.52, 3.08, 2.97 | 4.23, 3.70, 3.69 | 191,000 |
| Combined WRITEs | 3.47, 3.37, 3.51 | 3.55, 3.56, 3.56 | 55,000 to 69,000 |
| Also shared clock queries, a hold of 0.5 ms per connection, and the server's changes | 2.91, 2.71, 2.68 | 3.32, 3.45, 3.39 | 64,000 to 74,000 |

- 200 processes on 32 cores run with cold caches, so each wakeup costs an estimated 50 us or more, and the profile is flat. The number of wakeups matters, not the work in them.
- The clock queries are what the fixes cost. Each wakes a network thread on two servers three times, and a timer. At 6dcdf17 nearly every WRITE had its own, because
  a server here gets only 100 to 300 WRITEs per second. For the same reason an interval of a few milliseconds shares nothing.
- In the last row the data servers took 46 CPU-s for segments, against 36 at 8280f62. 13 of those are tmpfs in both.
- With 1,000 clients and 50 servers on a loaded machine, `trust_clock` lowered the time of the servers' network threads by about 30%, in two alternating runs: from 4.3 and 4.0 to
  3.1 and 2.7 CPU-s for segments. So the remaining queries are still most of the gap to 8280f62. A hold of 1 ms per connection should halve them; it was not measured.
