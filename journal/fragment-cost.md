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

## Against two mirrors

Three alternating runs through mounts on 32 cores, all verified. **Six or seven clusters ran at once and filled the processors,** and the host delayed the
first two rounds. So the stalls are upper bounds; [fragment-format](fragment-format.md#measured) has those of an idle machine. Running them together was a mistake.

| Measure | Two mirrors | 8+2 |
| --- | --- | --- |
| Segmented stall on 20 servers, s | 9.55, 8.93, 8.43 | 5.66, 7.89, 6.49 |
| Strided | 8.92, 9.29, 8.36 | 5.74, 6.64, 5.77 |
| Grid | 10.09, 10.05, 9.15 | 6.45, 11.26, 6.27 |
| Strided model data, of which `auto` compressed only a part | | 5.80, 12.79, 4.25 |
| Strided on 50 servers | | 10.96, 13.30, 7.12 |
| One of them hangs at 90% | | 12.53, 14.17, 9.17 |
| Two hang | | 11.27, 15.69, 9.91 |
| Two are killed | | 9.29, 14.79, 8.70 |
| Strided restart read on 20 servers, MiB/s | 244, 196, 252 | 259, 166, 262 |
| With two servers down | | 200, 191, 187 |
| Stored bytes of 1,600 MiB of strided records on 50 servers | | 1.315, 1.324, 1.316 |
| Rebuild of one of those servers, s | | 3.12, 3.36, 3.22 |
| Its fullest link, MiB; the mean is 6.5 to 7.2 | | 12, 14, 15 |

These ran alone, on 10 servers whose links are no limit:

| Measure | Two mirrors | 8+2 |
| --- | --- | --- |
| Restart read of a grid, MiB/s | 2,867, 1,896, 3,176 | 1,285, 1,954, 2,107 |
| Median direct read of 4 KiB, ms | 0.75, 1.21, 0.76 | 1.95, 1.28, 1.02 |
| The same of 64 KiB | 0.90, 1.42, 0.81 | 2.91, 1.46, 1.11 |

Wrong guess: that the calls per READ limit that restart. With READs of 4 MiB it still reaches about two thirds of mirrors.
