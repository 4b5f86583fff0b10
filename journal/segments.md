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

## Wrong guesses

- That later segments could be twice as large as the rest of the log. A file of 4 MiB that was overwritten each second then occupied 32 MiB, most of
  it preallocated. They are now at most as large, and a release lowers the limit of the open segment.
- That the minimum of 1 MiB of garbage should apply to a round. Dead segments go first, and the rest then stayed just below it for good. It now applies only
  to the last segment.
