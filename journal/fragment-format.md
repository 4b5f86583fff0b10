# Erasure coding: fragments, reads, rebuild and space

[erasure-coding-design](erasure-coding-design.md) chose to split each batch into k + m fragments. This entry covers how.
Numbers are computed, unless they are called measured.

## How a batch is cut

The space of overwritten bytes must come back, also from partly live batches. A byte of a fragment can be freed only
when all k data bytes that share its parity are dead.

| Option | Freed by overwriting half of a batch | Cost |
| --- | --- | --- |
| k contiguous parts | Nothing: four fragments are dead, and the parity of the others needs them | Re-encoding, which reads k shards and must replace all ten at once |
| Rows of 64 KiB cells | Multiples of 512 KiB | A batch has two rows |
| Rows of 4 KiB cells (chosen) | All but two rows of 32 KiB | 32 buffers per fragment; a cold read of 47 kB touches eight disks |
| Cells of a few bytes | Nearly all | A transposition on both paths; every read needs all shards |

With 4 KiB, a cell is a checksum chunk. So the data cells keep the checksums that the write call computed, and are sent
without a copy. All shards have the same index, so each frees rows alone, and at its own time.

An index counts the extents of each row. That gives exact live bytes, so a compaction never takes the dead part of a
live row for garbage and repeats itself. It also makes a relocation one pointer change per batch, where mirrors
insert every extent again.

What remains: random overwrites of 4 KiB leave a row alive until all eight of its cells are dead, so such a file takes
1 + 1/2 + ... + 1/8 = 2.7 times its live bytes before parity. Smaller overwrites have no bound but the bytes written.
Only re-encoding helps there. It was not built.

**Wrong guess: that the last row does not matter.** At first it also had cells of 4 KiB, which needs no padding and no
new checksums. Shard 0 and the parity shards then get the remainder of every batch. Measured on 20 servers with a grid
and batches of 320 kB, the fullest server received 0.693 of a mirror's load, against a mean of 0.641, and the gain was
1.47. With equal cells in the last row both are 0.641. At 4,000 clients and 64 GiB a batch has under two rows, and the
excess would have been 30%.

## Small batches

A batch of up to 4 KiB is one cell. The other data shards hold zeros by definition, so three shards store bytes, any one
of them restores it, and a read touches one disk. All ten still log the descriptor, because a commit record needs every
batch on every replica. So a small commit costs ten messages and syncs, not three.

To avoid that, a shard's index would have to lack batches, and a read would merge the shards' indexes by stamp. That
gives up the rule that makes reads and rebuilds simple. The cheaper way is in the placement: mirror a file's first stripe
unit. Neither was built.

## The descriptor

Each of ten shards gets it. An extent took about 7 bytes: 1.7% of rows of 4 kB, and 70% of rows of 100 bytes. Runs of
equal distance and length leave the stamp: 2.2 bytes in the unit test. Stamps cannot be shared, since another client's
write may lie between two of them.

A shard stores the checksums of its own cells, and one per row: the CRC of the data cells' CRCs. The checksums of all
cells on every shard would take five times as much, and verify no more.

## Reads

| Option | Round trips | Bytes for a record of 47 kB | Why not |
| --- | --- | --- | --- |
| Fetch the extents from one shard, then the cells | 2 | 47 kB | Twice the latency; the rows may be freed in between |
| Every shard returns whole rows | 1 | 79 kB | It would make a degraded read free, but a restart 40% slower |
| Every shard returns its requested bytes, and a map (chosen) | 1 | 47 kB | Eight lookups and calls |

Requiring equal versions would fail while thousands of clients commit, although few commits touch the requested
range. Equal maps prove the same data at any versions. The map is built from batch ids and offsets only, so that it does
not depend on what a shard has compacted. For the same reason a shard that loses a segment keeps the extents and their
batches, and only marks the rows as lost.

## Rebuild

| Option | Why not |
| --- | --- |
| Fetch by pages of extents, as mirrors do | The extents of one row lie in many pages; with 4,000 ranks and records of 100 bytes a row is fetched 20 times |
| Whole fragments from k fixed sources | Dead rows are fetched, and corrupt cells on three shards block each other |
| First the index, then its live rows by batch id, from any sources (chosen) | |

The sources need no common version. A batch that the latest one has committed is, on the others, visible or
uncommitted; or it was sent to the target itself.

A mistake in the first version: with too few sources, each round fetched all remaining cells and dropped them, every
2 s. Rounds that may lack sources now first ask which rows the peers store.

The shard index is part of a replica's key and file names. The alternative, to discard a log when its index differs
from the assignment, races with the writes that arrive before the assignment.

## Measured

`tools/link_limited_stall.py --servers 20 --clients 160 --mounts 10 --link-mib-s 16 --seconds 8`, alternately with and
without `--erasure-coding 8+2`, on 32 otherwise idle AMD EPYC cores, at commit ac909a6d. The limit of the gain is 1.6.

| Pattern | Stall with two mirrors, s | With 8+2, s | Gain | Restart read with mirrors, MiB/s | With 8+2 |
| --- | --- | --- | --- | --- | --- |
| Segmented | 8.65, 8.57, 8.37 | 5.18, 5.20, 5.25 | 1.65 | 243, 259, 261 | 278, 283, 279 |
| Strided | 8.28, 8.23, 8.22 | 5.24, 5.17, 5.23 | 1.57 | 275, 266, 259 | 278, 269, 281 |
| Grid | 8.47, 8.27, 8.28 | 5.31, 5.33, 5.28 | 1.56 | 259, 273, 276 | 269, 270, 274 |

Segmented exceeds 1.6 because its mirrored runs used only 93% of the links. The whole runs took 16% more processor time.

The following are three runs each of 8+2 on the same machine, at commit 915b7352, through mounts unless they are copies.

| Measure | Result | Target |
| --- | --- | --- |
| Strided stall on model data (`rectilinear_grid_3D.nc`), as above | 2.55, 2.54, 2.57 s: 3.2 times the incompressible mirrors of the earlier runs | 2.8 times |
| Strided stall with `--servers 50 --link-mib-s 8 --seconds 10` | 6.82, 6.76, 6.70 s | |
| One server hangs halfway | 6.91, 7.01, 6.95 s | 9.1 s |
| Two are killed halfway | 8.20, 9.45, 9.23 s | 11.4 s |
| Two hang at 90% | 10.96, 10.61, 10.55 s | 11.4 s |
| Median direct read of 4 KiB, idle, without added delay | 1.21, 1.12, 1.08 ms; mirrors 0.83, 0.89, 0.78 | Twice |
| The same of 64 KiB | 1.36, 1.34, 1.30 ms; mirrors 0.90, 0.93, 0.79 | Twice |
| Restart read with 2 of 20 servers down, strided and grid | 175 to 183 and 200 to 204 MiB/s; healthy mirrors 211 to 247 and 221 to 232 | 60% |
| Stored bytes of 1,600 MiB on 50 servers | 1.311, 1.310, 1.313 times; 1.284 in one run of 640 MiB on 20 | 1.30: missed |
| Rebuild of one of those 50 servers, 324 to 340 MiB received | 2.54, 2.67, 2.53 s: 77% of the busiest link, 16% of all links | 70% of all: missed |
| Grid of 8,000 MiB on 10 servers whose links are no limit | 7.50, 6.95, 8.33 s; mirrors 8.03, 6.38, 7.31 | |
| Its restart read | 2,341, 2,461, 2,211 MiB/s; mirrors 3,330, 3,289, 3,375 | 90%: missed |

- Where the links are no limit, 8+2 gains nothing, and reads reach 70% of mirrors. The likely cause is that a READ of 1 MiB
  becomes eight calls and eight lookups; it was not profiled. Larger READs and batches for these files were not tried.
- The rebuild lasts as long as its busiest link needs, which receives five times the mean. A shard has one target, and the checkpoint
  had few shards on the failed server.
- With 4,000 mounts a fragment has about 5 kB. On 303 machines that run was bound by the processors, and had 2.3 million WRITEs.
