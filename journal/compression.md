# Compression: codec, blocks and who decompresses

A checkpoint that fills the links gets faster only with fewer bytes. During it the clients are idle, and the logs need no
read-modify-write. [compression-policy.md](compression-policy.md) covers when a client compresses.

*WRF* is `wrfout_d01_2003-07-15_00_00_00` of the public repository NCAR/geocat-datafiles. *Behind links* is
`tools/link_limited_stall.py --servers 8 --clients 16 --mounts 4 --seconds 8 --data-file FILE`, on 32 cores that other work kept
at a load of 60 to 170. There, incompressible data stalls for 8.2 to 8.5 s and is read at 72 to 92 MiB/s.

## Filter and codec

A stand-alone program on WRF, in blocks of 64 KiB, with speeds in MiB/s of thread time. Its decompression omits the inverse filter.

| Filter | Codec | Ratio | Compression | Decompression | Range on 14 other files |
| --- | --- | --- | --- | --- | --- |
| None | LZ4 | 1.47 | 1,940 | 8,655 | 1.00 to 2.57 |
| None | zstd 1 | 1.70 | 520 | 1,359 | 1.20 to 3.08 |
| 4 planes | LZ4 | 1.85 | 1,046 | 3,980 | 1.12 to 2.82 |
| 4 planes, differences | LZ4 | 1.85 | 971 | 3,781 | 1.11 to 3.12 |
| 4 planes | zstd 1 | 1.96 | 449 | 2,025 | 1.16 to 3.33 |
| 4 planes, differences | zstd 1 | 1.99 | 405 | 1,354 | 1.14 to 3.78 |
| 4 planes | zstd 1 per plane | 2.03 | 465 | 1,730 | 1.15 to 3.61 |
| 4 planes, XOR | zstd 1 per plane | 2.07 | 435 | 1,578 | 1.13 to 3.77 |
| **4 planes, differences** | **zstd 1 per plane** | 2.10 | 429 | 1,517 | 1.14 to 4.05 |
| The same | zstd -9 with Huffman coding, per plane | 2.08 | 571 | 1,609 | 1.12 to 3.53 |
| The same | zstd 3 per plane | 2.09 | 305 | 1,495 | 1.15 to 4.19 |
| 8 planes, differences | zstd 1 per plane | 2.01 | 319 | 1,388 | 1.11 to 3.32 |

The gain is in the entropy coding of each plane, which LZ4 lacks; a higher level finds nothing more. So there is no stronger codec
for slow links or for compaction. Blosc 1 has neither the differences nor a checksum, and Debian 12 lacks Blosc 2. The fast level with Huffman
coding needs an experimental parameter of zstd. No one filter suits all files: an ICON grid has 2.36 without one and 1.19 with it. A
trial of three widths on 4 KiB of each 256 KiB brings that file to 2.07.

In the product, behind links on WRF, one run each:

| Variant | Stall | Restart read |
| --- | --- | --- |
| As chosen (three runs) | 4.08 to 4.23 s | 168 to 175 MiB/s |
| LZ4 | 4.60 s | 157 MiB/s |
| zstd 3 | 4.21 s | 172 MiB/s |
| No filter | 5.06 s | 145 MiB/s |
| Always 4 planes | 4.14 s | 174 MiB/s |
| Blocks of 8 KiB | 4.11 s | 169 MiB/s |
| Blocks of 64 KiB | 4.06 s | 184 MiB/s |

## Block size

The ratio on WRF is 2.07, 2.09, 2.10 and 2.11 for 16, 32, 64 and 256 KiB, so it hardly matters. Reads that need parts of many
blocks do. On an idle machine, over loopback, 16 library clients wrote a grid of `rectilinear_grid_3D.nc` with `always` and read it strided:

| Block | Write, MiB/s | Read, MiB/s |
| --- | --- | --- |
| Uncompressed | 3,265 to 3,565 | 2,889 to 3,512 |
| 8 KiB | 1,720 to 2,001 | 1,950 to 2,093 |
| **32 KiB** | 2,018 to 2,447 | 1,475 to 1,665 |
| 64 KiB | 2,148 to 2,357 | 1,142 to 1,309 |

32 KiB writes as fast as 64 KiB and reads 27% faster. Where the processors limit such a read, compression halves its rate.
Random reads of WRF through a mount, over loopback at a load of 22, had medians of 466 to 689 µs for 4 KiB and 759 to 1,057 µs for 64 KiB,
against 343 to 537 and 611 to 798 µs without compression.
Blocks have variable sizes, so that one can end with its stripe unit, and a copy can keep whole blocks between recompressed parts.

## Who decompresses

If only servers did, a restart would gain nothing behind links. If only clients did, a read of 4 KiB would transfer 16 KiB. So the server
decides per block, and a reply is never longer than the original bytes. Blocks that it decompresses pass through one buffer, because
a READ of tiny extents can touch gigabytes of them.

A WRITE is not decompressed, which would limit a server's core to 1.5 GiB/s. So a client that produces an invalid block stores it on both
mirrors, and reads of it fail. That is no worse than a client that computes a checksum of wrong bytes. Sources of copies do
decompress, so that an invalid block on one mirror is repaired and not spread.

## Older programs

The descriptor's checksum covers the block table, so an older server refuses the batch, and no negotiation is needed. Learning the
capability from a reply would leave each client's first batch per server uncompressed, which at full scale is a large part of them.
Version 2 in each log's header would have to be durable before the first compressed group; an older server takes an unknown group for
a torn tail. Raising the version of `identity` at the start is one write.

## Ratio of each file

The file's size over `stored_bytes`, after `put --compression always`. The first seven are from NCAR/geocat-datafiles, and the others from
Debian's `libncarg-data`. None is a restart file.

| File | Ratio | File | Ratio |
| --- | --- | --- | --- |
| WRF | 2.08 | `atm_phy_mag0004_1985.nc` | 1.71 |
| `wrfout_d01_2005-08-28_00_00_00` | 2.26 | `fice.nc` | 2.96 |
| `wrfout_d03_2012-04-22_23_00_00_Z.nc` | 1.96 | `nc4uvt.nc` (netCDF-4) | 1.08 |
| `TS.cam3.toga_ENS.1950-2000.nc` | 1.86 | `pop.nc` | 2.21 |
| `atmos.nc` | 1.86 | `rectilinear_grid_3D.nc` | 2.14 |
| `tavg_downsized.nc` | 2.41 | `tos_ocean_bipolar_grid.nc` | 2.11 |
| `x1.655362.grid_subset.nc` | 3.69 | `triangular_grid_ICON.nc` | 2.07 |
| | | `trinidad.nc` | 3.43 |
