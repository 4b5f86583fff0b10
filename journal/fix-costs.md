# What the fixes since 8280f62 cost

Measured on one idle virtual machine with 32 AMD EPYC cores: 8 data servers on one disk, 8 mounts, default settings, loopback. The commits ran alternately,
three times each after a warm-up. Every checkpoint was verified. `leasefs bench checkpoint --mount ... --clients 32` and
`leasefs bench metadata --mount ... --clients 8 --files-per-client 300` gave:

| | 8280f62 | eaed11e |
| --- | --- | --- |
| Stall, segmented, 4 GiB | 3.08, 3.29, 4.88 s | 3.11, 3.13, 3.76 s |
| Stall, strided, 2 GiB | 1.32, 2.40, 2.47 s | 2.25, 1.37, 2.96 s |
| Stall, grid, 1 GiB | 1.17, 1.59, 1.60 s | 1.94, 1.04, 1.77 s |
| Creates per second | 532, 552, 599 | 576, 601, 524 |
| `stat` calls per second | 10,668, 10,993, 10,960 | 9,764, 10,563, 10,215 |
| Reads of small files per second | 3,962, 3,962, 3,773 | 2,826, 2,969, 1,161 |
| Removals per second | 643, 713, 970 | 1,020, 1,555, 1,411 |
| Processor time of a whole run | 159, 151, 146 s | 154, 148, 155 s |

By the medians, reads of small files are 29% slower and `stat` 7%, probably through the [clock probe](bug-stopped-clocks.md). The stalls' ranges overlap.
Loopback hides round trips, so this does not show the cost of the added requests:
three in place of one for a size that another machine has changed ([kernel-size](bug-kernel-size.md)), and two to four more for a lock on such a file.
Each entry names its own cost. Nothing was measured behind a delay or on separate machines.
