# The measurements of version 0.1

These runs end at commit abdb37c. [performance.md](../docs/performance.md) has the current figures.

The figure that matters is the **stall** of a checkpoint: from creating its files to the last commit,
header rewrite and rename, durable on two mirrors. Rates are MiB/s of user data, so servers write twice
as much. Every run used default settings and verified every byte, except where stated and in the last section. Lists give all
runs, in order.
[benchmarks.md](../docs/reference/benchmarks.md) describes the commands.

## Targets

| Measure | Target | Measured | Met |
| --- | --- | --- | --- |
| Segmented write, worst checkpoint | 90% of the disk limit | 84, 89, 81, 97, 85, 85, 93%; in the matrix, 95, 85, 80% | In 3 of 10 runs |
| Strided and grid write, library and preload | 85% and 70% of segmented | 94, 109, 99% and 97, 97, 89%; in the matrix, at least 92% and 71% | Yes, on one machine |
| FUSE against CephFS: segmented, strided, segmented on tmpfs | 2x or 90% of the disk limit, 4x, 4x | 1.2 to 2.9x (79 to 92%), 3.6 to 5.0x, 2.7 to 3.0x | In some runs; never on tmpfs |
| Cold restart read | 85% of the disk limit | 85 to 117%; 79 to 99% if written strided or as a grid; in the matrix, 54 to 112% | In some runs |
| Warm strided read through FUSE | 2x the best peer | 3.2 to 5.6x CephFS, the faster of the two measured | Yes |
| 4,000 clients on 200 servers, one machine | 70% of the disk limit; strided 50% | 120, 103, 67%; 113, 63, 54% | In most runs, against a low limit; see below |
| Fixed cost of 4,000 clients | 0.5 s | 0.52, 0.51, 0.53, 0.58 s for the worst of three | No |
| Separate machines | 85% of the network limit; the rate per server stays at 90% | With fixed link rates, 89 to 91% with 10 servers and 78 to 87% with 50; 200 not measured so. In network namespaces, 85 to 89% with 200 | With 10 servers |
| Recall from 4,000 writers | 0.5 s | 0.21 to 0.25 s | Yes |
| Failover: first commit; reclaim of 50,000 and of 500,000 layouts | 2 s; 1 s and 5 s | At most 1.21 s; 0.16 s and 0.54 s | Yes |
| A data server is killed or hangs | Adds at most 3 s | At most 1.5 s with four files on 50 servers (2.9 s on an earlier commit); up to 5.2 s with one file or 10 servers | In part |
| Drain or rebalance during a checkpoint | Adds at most 10% | At most 4% and 9% behind rate limits; -10%, +24%, +5% for a drain on a shared disk (0.1.0) | In part |
| Small reads during a checkpoint, p99 | 20 ms | 23 to 128 ms with eight servers on one disk, 8 to 10 ms with two, 214 to 308 ms on a saturated network | No |
| Memory of a client, data server and metadata server | 256 MiB, 1 GiB, 1 GiB | At most 187, 1,001 and 202 MiB | Yes, the data server narrowly |

## One machine

Otherwise idle virtual machines with 32 AMD EPYC cores and one virtio disk (ext4 with `discard`); a new
one for each commit that is named below. The **limit** is the best of three fio
modes that write new files durably, divided by two mirrors, measured before each round. This disk slows
down as it is written, so compare figures only within a round.

Each table names its commit. `2a6da75` has the behaviour of the current code, and `0d39144` differs only in the start of
etcd members. The older `85fbb75` also had a [receive window](receive-window.md), which was removed.

### Library

`0d39144`, 32 clients, 8 data servers: `leasefs bench checkpoint --size 4G --repeat 3 --pattern PATTERN`. Each
checkpoint is deleted while the next is written.

| | Round 1 | Round 2 | Round 3 |
| --- | --- | --- | --- |
| Write limit | 2,012 | 1,805 | 1,564 |
| Segmented | 1,696, 1,962, 1,999 | 1,605, 2,011, 1,754 | 1,263, 1,794, 1,805 |
| Strided | 1,912, 1,652, 1,991 | 2,056, 2,020, 2,097 | 1,682, 1,795, 1,859 |
| Grid | 1,933, 1,935, 1,881 | 1,776, 1,856, 1,829 | 1,629, 1,682, 1,516 |
| Then segmented with `--readers 4` | 1,546, 1,898 | 1,628, 1,890 | 1,364, 1,888 |
| Those readers' median and p99, ms | 4, 82 | 6, 33 | 7, 56 |
| The same on a new cluster of 2 data servers | 1,798, 1,798 | 1,410, 1,648 | 1,438, 1,687 |
| Those readers' median and p99, ms | 2, 10 | 3, 8 | 2, 8 |
| Read limit | 3,000 | 3,025 | 2,904 |
| Cold read of segmented | 2,787, 2,817, 2,893 | 3,538, 2,845, 2,577 | 3,176, 3,113, 2,814 |
| Of strided | 2,380, 2,731, 2,745 | 2,813, 2,828, 2,769 | 2,859, 2,776, 2,887 |
| Of grid | 2,545, 2,668, 2,637 | 2,666, 2,688, 2,525 | 2,607, 2,575, 2,545 |

Four more rounds, with `2a6da75`:

| Write limit | 2,139 | 2,277 | 1,984 | 1,717 |
| --- | --- | --- | --- | --- |
| Segmented | 2,080, 2,262, 2,157 | 1,932, 2,201, 1,986 | 1,678, 2,050, 2,071 | 1,595, 1,942, 2,016 |

Only the first checkpoint of a round writes new files. The others overwrite the blocks of
[removed replicas](space-reclamation.md), which this disk does faster, so they can exceed the
limit. That needs the deletion to come at most 5 s before the checkpoint; otherwise expect the first figure.
The library's strided and grid shares compare each round's mean with that of its two later segmented checkpoints.

### Against CephFS and MooseFS

`85fbb75`. 32 processes write one file through 8 FUSE mounts, `fsync` and close it, and read it through another mount:
2 GiB in segments, or 512 MiB in interleaved 47,008 B records. Each system has 8 servers and two replicas,
and they ran alternately. CephFS 16 has `client force lazyio = true`, its fastest setting. MooseFS 3
acknowledges `fsync` before the data is durable.

| | leasefs | CephFS | MooseFS |
| --- | --- | --- | --- |
| Segmented write (limit 2,136, 1,964, 1,539) | 1,722, 1,549, 1,414 | 589, 1,211, 1,189 | 789, 956, 1,058 |
| Strided write | 1,234, 1,347, 1,184 | 249, 339, 333 | 269, 271, 279 |
| Segmented read | 2,245, 2,547, 2,359 | 1,819, 2,118, 2,086 | 2,539, 3,291, 2,877 |
| Strided read | 1,881, 1,828, 1,668 | 437, 636, 644 | 458, 509, 471 |
| Second strided read, by `bench checkpoint --verify-only` | 1,556, 3,556, 3,337 | 487, 635, 783 | 380, 348, 436 |
| Segmented write on tmpfs (limit 11,011, 9,184, 10,449) | 3,871, 3,975, 3,819 | 1,429, 1,467, 1,272 | 931, 891, 1,103 |
| Strided write on tmpfs | 2,429, 2,606, 2,632 | 347, 390, 358 | 250, 302, 229 |

Measured again after each round, the limit on tmpfs was 9,799, 9,143 and 2,427.

### Every interface

`0d39144`: `tools/benchmark_matrix.py --runs 1`, three times, with 2 GiB checkpoints. The first cell writes new files.
This machine's host was busy: in the three rounds, which also include the 16 GiB, memory and rate limit runs below, the virtual
processors together waited 231, 673 and 2,050 s for it.

| | Library | Preload | FUSE |
| --- | --- | --- | --- |
| Segmented write | 2,049, 943, 882 | 1,918, 1,097, 1,180 | 1,997, 1,287, 1,245 |
| Strided write | 1,940, 1,335, 1,383 | 1,769, 1,209, 1,137 | 1,957, 1,283, 1,388 |
| Grid write | 1,879, 1,339, 1,040 | 1,364, 1,155, 960 | 943, 891, 692 |
| 48 B records, write | 282, 294, 285 | 35, 35, 37 | 12, 13, 11 |
| Skewed rotation with readers, worst write | 1,499, 882, 996 | 1,572, 1,184, 1,080 | 1,585, 837, 757 |
| Its readers' p99, ms | 52, 59, 42 | 28, 128, 55 | 23, 62, 71 |
| A file per rank, write | 1,276, 632, 533 | 1,607, 1,265, 1,148 | 1,815, 1,454, 1,325 |
| Segmented read | 2,871, 2,175, 2,282 | 2,306, 1,859, 1,897 | 2,305, 1,931, 1,780 |
| Strided read | 2,171, 1,683, 1,573 | 2,139, 1,817, 1,698 | 2,050, 1,694, 1,698 |
| Grid read | 2,068, 1,792, 1,548 | 1,838, 1,804, 1,562 | 1,605, 1,535, 1,772 |
| Strided read, warm | 5,058, 4,631, 3,456 | 3,735, 3,263, 3,314 | 3,999, 3,522, 2,152 |
| History records per s | 63, 66, 62 | 52, 53, 50 | 16, 19, 18 |
| Small files created per s | 2,131, 1,919, 1,672 | 1,192, 991, 1,185 | 1,158, 966, 989 |
| `stat` per s | 61,270, 47,990, 57,696 | 24,526, 21,267, 25,053 | 23,746, 21,372, 26,315 |
| Small files read per s | 6,224, 4,758, 5,894 | 4,282, 3,774, 4,350 | 4,133, 3,430, 3,702 |
| Small files removed per s | 4,613, 3,935, 3,668 | 1,637, 1,329, 1,378 | 1,575, 1,349, 1,214 |

The write limits were 2,154, 1,106 and 1,100, the read limits 3,803, 2,702 and 2,029. The library passes
1,024 small records to each call.

### Scale, faults and memory

4,000 clients and 200 data servers, unless stated. The 16 GiB and grid rows are from `0d39144`, the last two from
`85fbb75` and the others from `2a6da75`.

| | Round 1 | Round 2 | Round 3 | Round 4 |
| --- | --- | --- | --- | --- |
| Write limit for 16 GiB | 512 | 518 | 654 | |
| Segmented, 16 GiB: write, read | 616, 2,727 | 535, 2,795 | 437, 2,485 | |
| Strided, 16 GiB: write, read | 578, 2,622 | 326, 1,571 | 351, 2,262 | |
| Fixed cost: 4 KiB to each of 4 files, s | 0.52, 0.49, 0.48 | 0.51, 0.46, 0.48 | 0.53, 0.50, 0.52 | 0.58, 0.52, 0.58 |
| `bench recall`, s | 0.22 | 0.25 | 0.25 | 0.21 |
| `bench failover`, 50,000 layouts: outage, reclaim, s | 1.09, 0.16 | 1.16, 0.16 | 1.17, 0.15 | 1.21, 0.14 |
| With 500,000 layouts | 1.42, 0.49 | 1.26, 0.51 | 1.46, 0.54 | 1.53, 0.43 |
| Peak memory of that metadata server, MiB | 173 | 201 | 202 | 193 |
| Of one of 2 data servers on tmpfs, when 4,000 separately connected clients write and read a grid of 19 GiB | 890 | 979 | 1,001 | |
| Of such a server with a smaller checkpoint | 503 | 503 | 624 | |
| Of a single client that writes 2 GiB, with 32 MiB of test data | 186 | 185 | 187 | |

In the grid runs each server receives its share of a 2 TB checkpoint, five million rows; the stalls were 16.5, 15.5 and 16.3 s.

At 16 GiB the disk slows down during the run, and fio is no reliable limit. The clusters were started as root, so
their metadata servers had a raised priority; in one comparison, that lowered the fixed cost by about 15%.

When a data server was killed together with the metadata server at 500,000 layouts, the successor peaked at
333 and 307 MiB ([journal](leader-lease-under-load.md)).

On one machine with data servers on tmpfs, in one run each, 16,000 clients wrote 16 GiB to 750 servers in 17.5 s, and
12,000 clients wrote 24 GiB to 1,000 servers in 21.9 s. Those servers had `--io-threads 1`,
and a process of up to 250 clients peaked at 355 and 486 MiB
([journal](metadata-scale.md)). 16,000 clients together with 512,000 layouts and 1,000 data servers have
run only in the simulator: the real metadata server code, with scripted clients and data servers.

### Faults behind rate limits

`tools/link_limited_stall.py` gives each data server its own link rate, on tmpfs. `0d39144`, with four files and ten
separately connected clients per server:

| 50 servers at 16 MiB/s, 10 s of data | Stall, s |
| --- | --- |
| No fault | 11.4, 11.5, 11.4 |
| A server is killed halfway | 12.5, 12.5, 12.5 |
| A server hangs after 95% | 12.9, 12.9, 12.8 |
| A drain, from 10% | 11.3, 11.6, 12.0 |
| A rebalance, from 10% | 12.5, 12.1, 11.6 |

| Servers, with `--link-mib-s 8 --seconds 20 --queue-ms 2000` | Share of the link rate, % |
| --- | --- |
| 10 | 91, 90, 90 |
| 50 | 87, 84, 88 |
| 200 | 85, 87, 89 |

With 4,000 clients on 200 servers, the processors do not suffice at the start, and the share was 69% in one run with 15 s of data.

Other shapes, around `87f278e`, with 10 s of data. Stalls in seconds; each figure is one run, and runs of one case differ by up to 1.2 s. Two or three clusters shared
the machine ([journal](failure-stall.md)).

| Servers, files | No fault | Killed after 10, 50, 95% | Hung after 10, 50% | Hung after 95% | Drain | Rebalance |
| --- | --- | --- | --- | --- | --- | --- |
| 10 at 112 MiB/s, 4 | 10.6 | | | 13.8 | 10.8 | 11.2 |
| 50 at 16 MiB/s, 4 | 12.0, 11.9, 11.7 | 13.4, 13.1, 13.0 | 13.3, 12.9 | 14.0, 14.6, 13.4 | 11.5 | 11.7 |
| 50 at 16 MiB/s, 1 | 12.6, 12.5 | 13.7, 15.3, 17.7 | 14.2, 14.0 | 17.6 | 12.0 | 12.7 |
| 200 at 8 MiB/s, 4 | 13.2 | | | 14.2 | | |

## Separate machines

`789bb43`, on virtual machines whose links are limited to a fixed rate. Each data server has its own machine, and
so has each of three metadata servers with its etcd member. There are 20 clients per data server, with
`--no-shared-connections`, on 10 or 20 further machines. The limit is `tools/network_limit.py`.

| Servers | Workload | Stall, s | Share of the limit |
| --- | --- | --- | --- |
| 10 at 1 Gbit/s, as are the client machines; 6 GiB; limit 10.45 s | Segmented | 11.75, 11.64, 11.50 | 89 to 91% |
| | Strided | 11.30 | 92% |
| | With 10 readers (median 41 ms, p99 308 ms) | 11.18 | 93% |
| 50 at 500 Mbit/s, one core each; 15 GiB; limit 10.12 s | Segmented | 12.29, 11.69, 12.66 | 80 to 87% |
| | Strided | 14.98 | 68% |
| | A data server hangs halfway | 13.54 | 75% |
| | Segmented, three times the size | 38.77 | 78% of the limit scaled to that size |

Healthy servers among the 50 were marked down 47 times, mostly for less than a second. No call failed. The likely
cause of 35 of those is fixed; the others are [not explained](separate-machines.md).

### Without a fixed link rate, on earlier commits

Virtual machines with 2 cores, each with one data server or 20 clients, and `--no-shared-connections`.
Their network is a user-space tunnel on the same cores, with a round trip of about 2 ms, and their speeds
differ twofold. The limit is `tools/network_limit.py`, before and after. A checkpoint has 0.6 GiB per server.
The runs with 10 and 40 servers had one metadata server and one etcd member, in place of three of each.

| Servers | Commit | Workload | Stall, s | MiB/s | Limit |
| --- | --- | --- | --- | --- | --- |
| 10 | `60417ea` | Segmented | 5.80, 5.88, 5.78 | 1,059, 1,046, 1,063 | 1,106, 1,408 |
| 40 | `60417ea` | Segmented | 8.78, 8.53, 6.96, 6.73 | 2,800, 2,881, 3,530, 3,649 | 3,898, 4,932 |
| | | A data server is killed | 7.00 | 3,513 | |
| | | A data server hangs | 7.77 | 3,163 | |
| | | Strided | 8.98 | 2,738 | |
| | | Grid, one row per call | 22.95 | 1,069 | |
| 200 | `ec5c334` | Segmented | 10.8, 9.7, 11.1 | 11,410, 12,730, 11,060 | 10,041 (one run, too low) |

![Rate per server with 10, 40 and 200 data servers](figures/scaling.svg)

**Neither 0.1.0 nor the current code has a verified run on 200 separate servers.** The one attempt had a client machine with
a broken network ([journal](separate-machines.md)). The following runs of 4,000 clients and 200
servers, on 983 machines with 200 readers, used the earlier commit `362d323`:

| 120 GiB | Stall, s |
| --- | --- |
| No fault | 21.9, 18.9, 20.2 |
| No fault, 400 GiB | 49.8 |
| A drain | 21.4 |
| The metadata server and a data server are killed | 29.2 |
| A data server hangs | 30.8 |
| A slow disk, wall clock steps and a partition | 25.4 |

Every byte was also intact after a power loss on all servers. The readers' p99 was 124 to 167 ms. The
metadata server was taken over twice without a fault. Two causes of such takeovers have been fixed since.

![Write rate over time, without a fault and through two faults](figures/failure.svg)

### Projection to 2 TB

This is a projection, not a measurement. At the rate of the 400 GiB run, those small machines would need
about 230 s. On 200 servers that each receive and write 2 GB/s the limit is 10 s, and the 57 to 91% of a
limit that most runs above reach would give 11 to 18 s.

## Why targets are missed

Some figures here come from experiments in the journal: single runs, modified builds, other settings, or
writes that were not read back.

| Miss | Bottleneck | Tried |
| --- | --- | --- |
| Segmented write, also against CephFS on a disk | The disk, when it allocates new blocks: it has writes outstanding 99% of the time. The limit itself varies between fio's modes | [Buffered writes, request sizes](direct-io.md), [sync policies](group-commit.md), [freeing later or in steps](space-reclamation.md) |
| The library's file per rank, and history records through FUSE | The first writes new blocks. The second reaches 45 to 52 per s by itself, usually; in the matrix it probably coincides with the discards of the preceding cells' logs, which was not confirmed | [Deferred freeing](space-reclamation.md) |
| Small files and history records | The latency of journal appends, of which a request waits for up to two | [Delayed appends](small-operations.md) |
| Against CephFS on tmpfs | CPU: 40% in tmpfs itself, and 20% in copies from sockets and through FUSE. Mounts and servers together write about 240 MiB per core-second (not read back) | [Splicing](zero-copy-sends.md), [shorter queues, larger pipes](memory-speed.md), [the request loop](fuse-request-loop.md) |
| Cold read of strided and grid files | The disk, with scattered requests | [Direct reads, ordered prefetching](direct-io.md) |
| Fixed cost | Scheduling: a checkpoint takes about 9 s of CPU time, half of it in the clients, and woken threads wait for a core although 40% of the time is idle. Every call passes through one thread of the metadata server | [Threads, allocators, earlier sends and recalls](fixed-cost.md) |
| Separate machines | With fixed link rates: the start, the slowest clients and false alarms, not separated. Without: CPU, of which the tunnel takes two thirds. A write call also waits one round trip for its order, so small rows need vectored calls or relaxed ordering | [Windows, batch ages, no reservations](separate-machines.md) |
| A failed data server | With one file, each lost replica has one other copy, behind one link. A `--stripe-count` of four times the servers removed that cost in one run; strided writes took about 20% longer in two of three runs | [Spare servers, more stripes](failure-stall.md) |
| Small reads | They queue behind writes in the device, or in the network, where writers aim for a queue of 100 ms. Servers that share a disk each add their own 8 MiB to its queue. With eight, lower limits cost 10 to 15% of the write rate and do not always reach 20 ms. Between network namespaces, a receive window gave 16 to 26 ms; on separate machines it gave 179 to 327 ms and cost up to 14% of the stall | [I/O priority, write limits](read-latency.md), [that window](receive-window.md) |
