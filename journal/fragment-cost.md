# The messages of erasure-coded checkpoints

## Problem

On 303 machines, 4,000 mounts wrote 64 GiB of strided records with 8+2 in 18.8 s, where the links need 8.6 s. They sent 2.3 million WRITEs, against
1.3 million with mirrors; see [time-table](time-table.md). A rank has 91 records for each file's 100 stripes, so about 60 batches of 70 kB and 2,400 fragments
in all, or 12 for each server. A profile of 200 clients and 100 servers was flat, and its first entries were the kernel's wakeups. So the cost is in the frames,
not in the fragments.

A large checkpoint has the opposite limit: a full batch of 1 MiB gave fragments of 128 KiB, so five times the parts of two mirrors.

## Options

| Option | Effect | |
| --- | --- | --- |
| Batches of up to 4 MiB for shards | A quarter of the fragments of segments, and of their 4 KiB group headers | Kept. 8 MiB would exceed a transfer together with the last extent, and the initial send window. |
| Batches whose fragments average under 32 KiB stay partial until the commit, up to 32 MiB | The fragments of all files meet in few WRITEs | Kept. It is the rule for tiny batches, with a size that counts the shards. |
| The same without the limit of 32 MiB | A rank with 64 MiB would leave the links idle for all its write calls | Not built |
| 20 stripes in place of 100 | A third of the fragments, but each file still reaches every server, so hardly fewer WRITEs | Not built. A double failure would rebuild five times as much, and parity would be uneven. |
| READs of up to 4 MiB for shards | A quarter of the calls of a large read | Kept |

## Measured

Strided records through mounts, 8+2, four files, every run verified. The stripe unit is scaled so that a rank's records spread as with 4,000 ranks.

| Cluster, and size of a rank | WRITEs before | Now | Remark |
| --- | --- | --- | --- |
| 100 servers, 4 mounts, 8 MiB | 4,318, 4,269 | 2,169, 2,117 | A loaded machine; one frame per connection would be 400 |
| The same, 32 MiB | 10,358 | 4,688 | One run |
| 50 servers at 4 MiB/s, 40 mounts, 16 MiB | 9,100, 9,556, 9,704 | 7,143, 7,903, 7,686 | Alternately. The waits for grants already combine; both stalls are 4.2 s, of 4.0 that the links need. |
| The same, 4 MiB | 17,899, 12,860, 10,736 | 13,446, 10,849, 10,287 | A file has about 15 partial batches, and the rule needs 17 |

| `tools/link_limited_stall.py` and `link_limited_copy.py`, alternately | Before | Now |
| --- | --- | --- |
| Segmented stall on 20 servers, s | 5.37, 5.55, 5.25 | 5.33, 5.24, 5.27 |
| Strided | 6.01, 5.28, 5.33 | 5.32, 5.31, 5.32 |
| Stored bytes of 1,600 MiB of segments on 50 servers | 1.280, 1.279, 1.279 | 1.269, 1.270, 1.270 |

These runs had all three changes. Only the second affects ranks with batches below 1 MiB, and only the first affects the stored bytes of segments.
