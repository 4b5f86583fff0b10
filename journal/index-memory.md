# The memory of a data server that holds a full share of a grid checkpoint

## Problem

The memory figures came from segmented checkpoints. At full size a server receives 20 GB, which as a grid is five
million rows. Two servers on tmpfs with 4,000 clients and that volume peaked at 531 MiB for segments and at
1,450 MiB for a grid; the limit is 1,024.

The same number of extents in a quarter of the bytes reproduces it: 1,000 clients, 4 files, 4,864 MiB in rows of
998 B. The peak came while the files were read back.

## Changes

| | Peak, MiB |
| --- | --- |
| Before | 1,176, 1,209, 1,193, 1,202 |
| A compressed index, and snapshots that are encoded in parts (not measured separately) | 990, 1,001 |
| And a budget for the buffers of disk reads | 727, 706, 709, 721, 713 |

In three alternating pairs the stall was 3.5, 2.9 and 2.7 s before and 3.6, 3.6 and 2.4 s after, and the read rate
1,709, 1,672 and 1,641 MiB/s against 1,624, 1,837 and 1,762.

**The index** was a B-tree of 48-byte extents. It is now a B-tree of pages, each with up to 32 extents as varints
relative to their predecessors, and a table that numbers the payloads. Appending is cheap; an insertion inside a
page encodes that page again. So the extents of all waiting commits are now sorted together, where there had been
rounds of two million, and a full page splits at the insertion point, so that a copy's transfers append even when
they complete out of order. Entries of a fixed 28 or 32 bytes were considered: they save only a third. An index of a million
synthetic grid rows, from 16 or 4,000 interleaved ranks, takes 14.0 bytes of heap per extent without its payloads; the
B-tree of extents had taken 56.

**Snapshots** were one Protocol Buffers message with 36 bytes per extent, in arrays that double. A concatenation of
messages parses as their merge, so parts of 16,384 extents need no new format.

**Read buffers.** Wrong guess: that the index was most of the peak. The read budget counted only the bytes of the
replies. A part of 998 B needs one or two whole 4 KiB chunks, so 256 MiB of replies had up to 512 MiB of disk
buffers, and smaller records would have had more. Letting the allocator return freed pages at once gave 908 MiB
without this budget, and a quarter less read rate in that one run.

## What remains

The full volume with 4,000 clients now peaks at 890, 979 and 1,001 MiB, which leaves little room.

Buffers take about 340 MiB while reading and up to 470 MiB while writing, idle ones included. Batches keep 24 bytes
per extent until the index is built, and loading a snapshot still parses it as a whole.
