# What the fixes since 8280f62 cost

Measured on one idle virtual machine with 32 AMD EPYC cores: 8 data servers on one disk, 8 mounts, default settings, loopback. The commits ran alternately,
three times each after a warm-up. Every checkpoint was verified. `leasefs bench checkpoint --mount ... --clients 32` and
`leasefs bench metadata --mount ... --clients 8 --files-per-client 300` gave:

| | 8280f62 | 932f1fa |
| --- | --- | --- |
| Stall, segmented, 4 GiB | 2.79, 2.83, 3.08 s | 2.74, 3.09, 3.06 s |
| Stall, strided, 2 GiB | 1.98, 2.22, 2.36 s | 2.36, 1.37, 2.43 s |
| Stall, grid, 1 GiB | 1.76, 1.78, 2.37 s | 1.78, 0.96, 1.67 s |
| Creates per second | 573, 545, 610 | 610, 641, 661 |
| `stat` calls per second | 11,367, 11,071, 10,837 | 9,789, 10,919, 10,723 |
| Reads of small files per second | 3,937, 4,077, 3,957 | 3,715, 4,112, 4,201 |
| Removals per second | 987, 928, 738 | 965, 562, 1,870 |
| Processor time of a whole run | 145, 145, 161 s | 149, 145, 137 s |

No difference exceeds the noise, except perhaps 3% for `stat`. Loopback hides round trips, so this does not show the cost of the added requests:
three in place of one for a size that another machine has changed ([kernel-size](bug-kernel-size.md)), and two to four more for a lock on such a file.
Each entry names its own cost. Nothing was measured behind a delay or on separate machines.
