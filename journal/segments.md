# Segments

## Problem

A replica was one file. Compaction wrote a second one, so a log whose live bytes exceeded the free space kept its garbage for good,
and from the third pass it paused the writes. The index was saved as one message, which fails at 2 GiB: its checksums alone reach that at
2 TiB, so a larger replica could not be copied. Reusing the blocks of a deleted checkpoint needed a guess of each new log's final size.

## Where the bytes live

Only the last option was built.

| Option | Why not |
| --- | --- |
| One log per disk, shared by all replicas | The fewest syncs. But a deletion frees nothing until the live bytes of other files are moved, and every format 1 log must be copied. |
| Punch holes into the one file | No new format, but no blocks to reuse, and the file system's extent tree replaces a manifest: a lost range reads as zeros. |
| Fixed pieces of the old byte sequence | Equal files suit a pool, but groups straddle them, so no file is readable or dead by itself. |
| Segments that end at a group boundary, named by their log position | Chosen. Positions, groups, the torn tail rule and the read path stay as they were, and a format 1 log is a first segment. |

The first segment is the old file, with the header. A replica below 4 MiB therefore costs what it did: one file, no preallocation.

A new segment costs one directory sync, which the logs of a disk share and which runs beside the write. Preparing the next file in
advance would hide it, but its name depends on where the present one ends.

## What makes a segment free

Every payload in memory holds a `shared_ptr` to its segment. A file is freed only if the last durable manifest does not list it and nothing else
holds that pointer. Running reads, copy sessions, fetched but uninstalled extents and queued index changes thus need no rule of their own. The
price is that a copy session delays the release of segments that die during it. The scrub would have done so for hours, and now
takes a new view for each transfer.

## The manifest

| Option | Why not |
| --- | --- |
| None: replay the descriptors of all segments | A read per group at each load, and commit and truncate records must be carried forward for as long as any segment that they affect. |
| Index pages by file offset | A strided batch spans many pages, each of which needs its checksums. |
| An index per segment, and a manifest that lists them | Chosen. |

First idea: write an index again whenever its segment loses an extent. Random overwrites then change every segment, and each round of compaction
writes 0.1% of the replica. But an overwritten extent is harmless in an index, because the higher rank hides it at the next load. Only a
truncation can uncover it, so each segment remembers the highest offset that it ever held, and a truncation below that revises it.

A segment that can still grow is described in the manifest itself. The manifest of a one-file replica is therefore the snapshot of format 1.

## A disk without a free block

A manifest needs space, so it cannot always precede the release. A reserve file would fail if another program took its blocks. Instead, dead
segments that the replay does not need are deleted first. After a crash their extents are lost extents, until the metadata server
sends the records again that had made them dead. The header must be synced before that: otherwise the gap can pass for the start of a torn
tail, and acknowledged groups behind it are cut off.

## Measurements

### A large replica

The store on a simulated disk, with described but unwritten segments of 64 MiB and extents of 1 MiB. One run each, at a load of about 70
on 32 cores. No replica of this size was copied between servers.

| Replica | First manifest and all indexes | Manifest after an overwrite of 1 MiB | Load |
| --- | --- | --- | --- |
| 256 GiB | 261 MiB in 1.3 s | 0.4 MiB in 0.01 s | 0.5 s |
| 2.5 TiB | 2.6 GiB in 4.9 s | 3.7 MiB in 0.1 s | 4.6 s |

The load and the memory of a loaded replica still grow with its size, because all indexes are read and all checksums stay in memory. Loading
checksums per segment was not built. The manifest grows by about 95 bytes per segment.

### Checkpoints

32 library clients, 8 data servers on one virtual disk with ext4, 2 GiB, an otherwise idle machine. The disk slowed by up to half
within a series, so two series against `fc68881`, of three and four pairs, were inconclusive: the new code was mostly 0 to 15% slower, with outliers
of up to 50%, and in the second series it held other changes too. A third compared the commit with its parent in six rounds of rotating order, each run on a
new cluster. Mean MiB/s, with the range:

| Store | New blocks | Strided, just after a deletion | Rotation |
| --- | --- | --- | --- |
| One file per replica | 1,212 (1,087 to 1,423) | 1,533 (1,415 to 1,739) | 1,513 (1,259 to 1,724) |
| First segment 4 MiB, then doubling (chosen) | 1,200 (968 to 1,364) | 1,542 (1,396 to 1,828) | 1,555 (1,376 to 1,713) |
| 1 MiB, 16 MiB, then 64 MiB | 1,228 (1,084 to 1,317) | 1,585 (1,446 to 1,768) | 1,506 (1,396 to 1,669) |
| 256 KiB, then 64 MiB | 1,209 (994 to 1,422) | 1,590 (1,439 to 1,807) | 1,503 (1,384 to 1,735) |

Neither the segments nor their sizes matter here. In the first two series, checkpoints on new blocks reached 94 to 129% of what fio wrote to new
files just before. Nine seconds after the last deletion, when the spares had expired, they reached 51 to 131% (one file per replica: 84 to 115%), so the
disk's variation exceeds any effect. Spares are not kept for a cycle of many minutes: [space-reclamation](space-reclamation.md) found little gain in that, and a deletion
should free the disk.

### Rewriting at 70% full

`tools/rewrite_rate.py --disk-mib 512 --passes 3`, at a load of about 18. The rewrites reach 22 to 23% of the first write's 1,100 MiB/s, and 21 to 28% in
random order. The target of 50% is missed. With relocation disabled, the same run fails with `ENOSPC`, and reaches 51% at 50% full and 78% at 36% (one run
each). So at 70%, the space beside the room for a replacement is smaller than the garbage in partly overwritten segments, and writers wait for relocations.
Smaller segments on such disks, and keeping relocated bytes apart from new ones, were not tried.

A second attempt shrank that room instead: twice as many stripes halve the largest replica. One run each on 8 servers, at a load of about 80,
which slows the first write and so raises every share:

| Rewritten part of the capacity | Disks | 8 stripes (the default) | 16 stripes |
| --- | --- | --- | --- |
| 35% | 512 MiB | 44% | 56% |
| 35% | 2 GiB | 47% | 66% |
| 70%, one file | 512 MiB | `ENOSPC` | 39% |

From 9 servers on, the default already has at least two stripes per server. Giving them to 6 to 8 servers is one condition in `count_rounds`, but its
cost for interleaved writes is not measured, and twelve repair and placement tests count the present stripes. It is not adopted.

### Checking the tests

Of ten deliberate defects, the first tests caught six. They missed a sync of only the first of several segments, an index that kept a repaired
extent, indexes shared across a copy, and the release of a segment that the replay needs. The last test then passed with the defect, because the simulated
power loss undid the deletion; and once that was synced, a defect that had been caught by luck survived. Each of the five now has its own test.

## Wrong guesses

- That later segments could be twice as large as the rest of the log. A file of 4 MiB that was overwritten each second then occupied 32 MiB, most of
  it preallocated. They are now at most as large, and a release lowers the limit of the open segment.
- That the minimum of 1 MiB of garbage should apply to a round. Dead segments go first, and the rest then stayed just below it for good. It now applies only
  to the last segment.
