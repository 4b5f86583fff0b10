# Freeing a removed checkpoint during the next one

## Problem

With 32 clients and 8 data servers, the first checkpoint of 4 GiB runs near the disk limit and the
following ones 20 to 35% slower. The previous checkpoint is deleted meanwhile, on ext4 mounted with
`discard`, and the slowest open takes 0.4 to 1.2 s instead of 0.03 s.

## Tried: wait until the disk is idle

Commit d345dd1 keeps a removed log open until 200 ms pass without a large write, for at most a minute, and
not when free space is low. MiB/s of three checkpoints in a row ([roofline.md](roofline.md) has the
method):

| Series | Free at once | Free when idle |
| --- | --- | --- |
| 2 | 1,404, 1,015, 1,005; 1,272, 935, 890 | 1,597, 1,524, 1,132; 1,337, 838, 1,296; 1,174, 947, 1,393 |
| 3 | 1,428, 1,086, 1,140 | 1,794, 509, 733; 1,317, 582, 612 |

The opens became fast (at most 0.06 s), and the first series looked like a gain. The second halved the
rate, and the worst checkpoint is what counts. This virtual disk slows down with the amount of recently
written data that is still allocated: fio allows 1,270 to 1,984 MiB/s for a checkpoint of 4 GiB, 858 for
8 GiB and 498 for 16 GiB. Delaying the discard doubles that amount. A physical disk may behave
differently; none was measured.

## What the device does

`/sys/block/*/stat`, sampled every 200 ms, shows about 700 discards for the 8 GiB of one checkpoint. They
take about 1 s on an idle device, and halve the write rate for 2.4 s beside a checkpoint. This ext4 has
no journal, so each discard is issued by the `close` that frees the blocks. Flushes, which etcd needs for
an open, queue behind them.

fio with 8 jobs of 1 GiB, in MiB/s of user data, three rounds. The rate is computed from fio's wall time,
which includes about 0.35 s of startup; fio's own figure, in parentheses, omits the time in which
`fallocate` waits for the discards.

| Mode | New files | While 8 GiB are deleted | Overwriting |
| --- | --- | --- | --- |
| Buffered, `fdatasync` per 16 MiB | 1,058, 1,072, 1,089 (1,160, 1,172, 1,195) | 1,081, 894, 829 (1,697, 991, 889) | 1,613, 1,370, 1,398 (1,863, 1,531, 1,569) |
| Direct, 4 MiB, depth 8 | 1,721, 1,237, 1,212 (2,059, 1,378, 1,347) | 1,388, 1,194, 962 (1,967, 1,584, 1,124) | 1,950, 1,743, 1,652 (2,329, 2,029, 1,898) |

So deleting costs fio up to 24%, and overwriting is faster than writing new blocks.

## Tried: paced truncation, and zeroing

One run each, two checkpoints of 4 GiB:

| Variant | MiB/s | Create and slowest open, s | Read of the second |
| --- | --- | --- | --- |
| Free at once | 1,264, 865 | 0.44 | 1,476 |
| Truncate by 8 MiB every 10 ms | 1,211, 985 | 0.06 | 1,150 |
| Reuse after `FALLOC_FL_ZERO_RANGE` | 1,206, 780 | 0.42 | 1,335 |

Pacing shortens the opens but issues the same discards later, and would slow reclamation on disks that
need none. Wrong guess: that `ZERO_RANGE` only marks extents as unwritten, which would have left recovery
unchanged. On this kernel it discarded all 8 GiB.

## Chosen: overwrite removed logs

A removed log is renamed, its header and first group header are erased, and a new log takes the file.
This was first dismissed because recovery would meet another log's blocks, but the salt already rejects
them. Three checkpoints of 4 GiB, alternating, in two series on new machines:

| Series | Free at once | Reuse |
| --- | --- | --- |
| 4 | 1,802, 1,458, 1,357 | 1,530, 1,728, 1,751 |
| 4 | 1,312, 1,066, 1,001 | 1,158, 1,548, 1,392 |
| 4 | 1,091, 762, 744 | 1,041, 1,436, 1,449 |
| 5 | 1,489, 1,126, 976 | 1,470, 1,469, 1,661 |
| 5 | 1,136, 812, 861 | 1,145, 1,427, 1,267 |
| 5 | 1,051, 810, 794 | 1,076, 1,461, 1,297 |

Create and the slowest open fell from 0.33, 1.06 and 0.86 s to at most 0.05 s. The first checkpoint, which
reuses nothing, is now the worst. The fio rounds above ran between the two columns of series 5: against
fio's own best figure for new files, the first checkpoint reaches 71, 83 and 80%, and the worse of the
later ones 71, 92 and 96% (before: 47, 59 and 59%).

- The order is rename, directory sync, erase, sync, rename. A crash thus leaves the intact old log, a
  spare, or a file without an identity.
- Recovery would read the whole stale tail in search of a later group. A group of another log proves that
  the new log was never durable beyond it, so the search ends there. Within 32 MiB of the damage such a
  header could be a client's data, and is ignored.
- A log that a READ or a copy still holds is unlinked as before.
- Reuse needs the deletion to come at most 5 s before the new logs. A later deletion is only deferred, by
  5 to 10 s. With one file of 2 GiB deleted 0.7 s after the next run started, the rates were 660, 845,
  865 and 887, 989, 973, against 672, 610, 569 and 625, 445, 643 without reuse; the runs were close enough
  to take each other's spares. Spares that expire during a long checkpoint were not measured.

## Removals that a failover interrupts

A data server lists its replicas again after each registration, and the metadata server updates only those
that differ from their placement. File ids alone found deleted files but not moved replicas. Adding the epoch
would not suffice either, because dropping a retired replica starts no new epoch. The slow periodic listing
still gets an update for every file, which also makes each replica repeat its report.

## Spares that the next checkpoint does not get

The regression of [roofline.md](roofline.md): 4 GiB are deleted, a file of 1 GiB takes all spares, and a
checkpoint with readers follows. It ran at 465 MiB/s, against 1,343 without reuse and 1,204 without the write
limit (one run each). In the slow run, the device fell from 2,600 to 450 MiB/s once about 11 GiB of recent
data were allocated, and recovered when the excess had been discarded. The run without the limit is not
explained.

Age matters. In the write model of [direct-io.md](direct-io.md), new files reached 1,254 beside 8 GiB that
were 50 s old, and overwriting those reached 1,362 and 1,283. So with checkpoints minutes apart, retained
blocks cost nothing, and keeping spares for that long would gain too little to justify their space.

Now logs without a spare cause unused blocks to be freed as they grow. Each row is from a new machine:

| Variant | MiB/s (readers' p99, ms) | Without reuse |
| --- | --- | --- |
| Free as many bytes as are allocated | 975 (150) | 1,375 (42) |
| Spares likewise, but all excess of idle logs at once | 1,302 (87), 1,136 (101) | 1,523 (22), 1,308 (28) |
| Also truncate by 16 MiB, so that reads interleave (chosen) | 1,150 (46), 886 (48) | 1,448 (30), 1,224 (16) |

The old policy gave 810 (76) on the last machine. The checkpoint is still slower than without reuse, because
the discards take about 0.8 s of the device either way, and without reuse they delay the untimed 1 GiB file.
Both files together took 4.2 s with reuse and 4.3 s without, in the one pair that was traced.

The regression is only reduced. After nine checkpoints instead of one, the first checkpoint with readers
reached 1,008 and 650 (limits 2,009 and 1,371), the second 939 and 1,484, with a p99 of 71 and 56 ms. Traces
of the short sequence show the slow state returning near the end, after all excess has been freed; why is
unknown. Not tried: a retention so short that only a log created during the deletion gets a spare.

With the old checkpoint deleted 0.7 s into the new one, the first variant reached 600, against 551 without
reuse and 528 with the old policy (one run each). A deletion after the checkpoint is freed 5 s later. Another
case remains worse than no reuse: spares that expire just as a checkpoint starts.

In the next matrix, the library removed 585 to 810 small files per second, against about 1,700 with version 0.1.0
on another machine. Removal itself seems no slower: on new clusters, alternating on a loaded machine, 0.1.0 reached
2,470, 2,056 and 2,579, and this policy 1,965, 2,695 and 2,343. Discards of earlier cells' spares are the suspect.

## What the slow cases have in common

Sampling the device's discard counter confirmed that suspect: 1,648 removals per second while 13 GiB of earlier
spares were discarded, then 4,789, 5,145 and 3,455 on the same cluster. A file per rank reached 928 MiB/s straight
after a checkpoint's deletion, 892 without reuse and 1,024 after a pause of 8 s (one run each). On new clusters it runs
at about 90% of a shared file on new blocks, so the higher figures of 0.1.0 probably came from overwriting.

The counter also explains why the slow state returned. Not all excess had been freed: the commit record, appended
a second after the commit, ends the release with about half of it left. Resuming the release looked like the fix.
The first checkpoint with readers, MiB/s:

| The excess is | After one checkpoint | After nine |
| --- | --- | --- |
| Freed until the next append (kept) | 679, 792, 1,077 | 292, 1,077 |
| Freed completely | 1,279, 1,034, 1,052 | 394, 516; on another machine 631, 499, 498 |
| Freed completely, in one truncation | | 616, 936 |
| Kept until the log is sealed | | 1,556, 351 |

After one checkpoint the device discards 3 GiB/s beside the writes. After nine, when the blocks were first written
more than 30 s ago, it discards 0.2 to 2 GiB/s in steps of 16 MiB, and writes fall to a quarter. Keeping the excess instead
risks the slow state. No variant wins both columns. The sequence needs a deletion, a smaller file and a checkpoint within
seconds; with the pause, that checkpoint reached 1,218, after 1,311 for one without readers.

## Chosen: an old checkpoint is freed after the running one

The real job deletes a checkpoint that is many minutes old. Keeping such blocks does not slow the disk, so
freeing them as other logs grow only adds discards to the stall. That growth now prolongs the retention instead,
if the removed log was at least a minute old. Checkpoints in quick succession behave as before.

A checkpoint of 4 GiB; 0.4 s after the command starts, 2 GiB that are 45 s old are deleted. The age threshold was
30 s for this measurement. New clusters, in the order ABBAAB, while the disk slowed:

| | MiB/s | Discarded until 1 s after the verification |
| --- | --- | --- |
| Free as logs grow | 1,767, 1,428, 1,293 | 1.2 to 3.0 GiB, all during the writes |
| Deferred (chosen) | 1,724, 1,611, 1,518 | Nothing |

The pairs differ by -2, 13 and 17%, which is no more than the range of the first row. A smaller file that takes the
spares is still truncated when it is sealed, whatever runs then.

## Chosen: a spare goes only to a log that is likely to fill it

Every policy above decides when to free the excess of a small log in a large spare. The cause is that the log took
the spare. A server is not told a file's final size, but the offsets of its WRITEs bound it from below: ranks that
write segments start all over the file, so that bound is soon near the final size. Strided, grid and sequential
writes ascend from the start and reveal little, so they get a larger factor. A log's first batch is often a header
at offset 0, so a log must be able to move to a spare later. That copies at most an eighth of the spare.

New clusters; checkpoints of 4 GiB, and then one with `--readers 4`, whose file of 1 GiB is written first. MiB/s, in
the orders ABBAAB and ABBA:

| Earlier checkpoints | Variant | Those checkpoints | With readers | Discarded during that command, MiB | Readers' p99, ms |
| --- | --- | --- | --- | --- | --- |
| Two segmented | Any spare | 1,713, 2,276; 1,811, 2,384; 1,772, 2,217 | 1,522, 1,437, 1,343 | 3,456, 4,256, 3,888 | 53, 40, 52 |
| | By size (chosen) | 1,872, 2,473; 1,767, 2,144; 1,797, 2,376 | 2,140, 1,942, 2,106 | 91, 331, 272 | 31, 38, 33 |
| Two strided, two grid | Any spare | 1,465, 2,134, 1,927, 2,109; 1,752, 2,315, 2,002, 1,959 | 825, 1,275 | 7,964, 4,289 | 91, 69 |
| | By size (chosen) | 1,411, 2,193, 1,965, 1,843; 1,400, 2,209, 1,905, 2,263 | 1,625, 2,440 | 1,904, 1,200 | 28, 38 |

The factors 3 and 32 were not varied. A segmented file of more than a third of the deleted one's size, and an ascending
one of more than a 32nd, still take its spares; their excess is freed as before.

### What the moves cost

Three alternating pairs on an idle machine made the new code look 6 to 7% slower for plain segmented checkpoints, and five
local pairs 5%. The suspects were the moves, which copy and discard 40 to 140 MiB in two or three checkpoints. Seven
further rounds of three checkpoints, in alternating order, did not confirm it. Means, MiB/s:

| Variant | First checkpoint | Later ones | Discarded, MiB |
| --- | --- | --- | --- |
| Any spare (`2715932`) | 1,192 | 1,859 | 0 |
| By size (chosen) | 1,266 | 1,878 | 85 to 139 |
| Any spare from a minimum size of 512 KiB, so that only headers move | 1,224 | 1,935 | 0 |

Single checkpoints scatter by about 6%. The last variant may be 3% faster, but lets a medium file take the spares again.

Wrong guess: that alternating pairs on an idle machine are free of bias. With the order swapped, the new code's first
checkpoints reached 97, 85, 85 and 93% of the limit and the old code's 92, 86, 75 and 85%. In the first order it had been
84, 89 and 81% against 99, 93 and 92%. The checkout that runs first wins in six of seven pairs, for an unknown reason.
