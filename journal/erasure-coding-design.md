# Erasure coding: scheme, placement, commit rule and repair

## Problem

With two mirrors a checkpoint sends twice its size, and the servers' links set the stall. At 200 servers
most pairs of failures lose data. 8+2 sends 1.25 times the size, so the limit of the gain is 1.6.
[fragment-format](fragment-format.md) has the data side and the measured stalls. The numbers below are
computed, unless they are called measured.

## What is encoded together

A rank writes 91 records of 47 kB to each file at 64 GiB.

| Option | Bytes sent | Why not |
| --- | --- | --- |
| Parity across the blocks of a file, as in RAID | Up to 3 times for unaligned records | A read before each write, and locks between ranks |
| Parity across one client's batches | 1.25 plus padding | 91 records fall into 100 fixed groups, so padding exceeds mirrors. Dynamic groups need a global map. |
| Parity over the servers' logs | At least 2 | A write needs redundancy before its segment is full |
| Mirrors, converted later | 2, then 1 read and 1.25 written | It saves capacity, not stall |
| Each batch split into k + m fragments (chosen) | 1.25 for any pattern | Each shard has the whole extent index |

With the last, stamps, fences, stripe records and the acknowledgement rule stay as they are. Mirrors
are the scheme with k = 1, so there is one planner: `count_shards` counts for the data, and
`FullSetBuilder` for the failure domains.

## The first failure copies nothing

Let T be the stall, and R the shards that a server has of the checkpoint. A replacement receives 8 times
what the failed shard had, and every commit waits for it.

| Option | Added to the stall by one failure at the end |
| --- | --- |
| Replace at once, as for mirrors | 8 T / R: 40% with R = 20 |
| The same, with R = 160 | 5%, but 8 times as many fragments per commit |
| Retire the shard, and rebuild after the writers close (chosen) | Only the detection |

The price is that the stripe survives only one more loss until then, at most `repair_delay` plus the
rebuild. That is as long as a closed file waits anyway. The retirement leaves `changed_epoch` alone, so
it causes no CONFIRM.

Two failures matter only where they share a stripe: for 4 files on 200 servers, 60% of the pairs do.
One shard is then rebuilt, which takes up to 8 T / 20. That misses the target of 10% late in a long
checkpoint. It takes T / 20 since [the sources decode](shard-rebuild.md).

Measured with `tools/link_limited_stall.py --servers 40 --link-mib-s 8 --clients 80 --mounts 5 --pattern strided
--erasure-coding 8+2 --at 0.8`, in turn, on 10 cores of a machine at a load average of about 100. The links allow 6.25 s.
Every run was verified.

| Event | Stall, s | Restart read during the rebuild, MiB/s |
| --- | --- | --- |
| None | 6.84, 6.81, 6.77 | 256, 262, 262 |
| One server hangs | 7.12, 6.93, 6.95 | 167, 171, 174 |
| Two are killed | 8.43, 8.69, 8.45 | 137, 146, 129 |
| Two hang | 10.12, 9.13, 10.12 | 132, 142, 145 |

The rebuild starts at the last close, so it competes with a read that follows at once.

## Groups

| Option | Stripes on 200 servers | Triple failures that lose data | Sources of a rebuild |
| --- | --- | --- | --- |
| The mirrors' ring, one round | 200 | Rises with each file's distance | 18 per file |
| A part of that round, with evenly spaced shards | Any | 0.2% per distance | 9 per file |
| One fixed partition | 20 | 0.2% | 9, each of which sends all it has |
| Random groups for each file | Any | All, after some hundred files | 199 |
| Four shared rings of five partitions (chosen) | 100 | 3.6% | About 120 |

The ring formula cannot vary the groups of a partial round and keep the failure domains apart. A table of
groups can: each group takes the domains with the most slots left. It costs about 1.4 kB in an OPEN
reply, against 0.3 kB. A limit of m - 1 shards per domain needs no code of its own: each domain is split into
m - 1 parts with one shard each.

Five shards per server make exactly one of them parity with 8+2. Wrong guess: that giving parity to the
servers with the least so far would achieve that. It left 10 of 200 servers with five data shards, and so with
25% more to send in a restart. Random swaps within the groups remove those (measured: 0 of 200).

Rings are drawn again when the servers change and in each term, and a repair takes any target. So groups
accumulate over time; journaling the rings would stop part of that.

## No merge

Mirrors merge after overlapping restarts, since any one of them may alone hold a freed batch. No shard
can be the source of a merge. A rebuild instead lists all peers that are up, and CONFIRM fetches what is still
missing. The MDS only has to keep the holders while a rebuild may have skipped a batch.

The first version kept them only after a restart, as for mirrors. Seed 431 of the simulator showed the gap:
one shard had failed and was retired without a replacement, then two servers went down. The retired shard
counted as the eighth source although it lacked the later batches, the rebuilds skipped those, and the two
servers' shards were removed. Now every rebuild with fewer than k complete sources keeps the holders.

That knowledge is not journaled. A new term presumes it for each written stripe that has had a new replica
and has one that is not in sync.

## Checks

The Spin model has one batch on 2+2 shards and a spare: 2.3 million states with two empty disks. Each of
11 mutants violates it. In the simulator, the second destroyed disk waits until the other servers have k
shards of every stripe, because a degraded write is promised to survive only one loss.
