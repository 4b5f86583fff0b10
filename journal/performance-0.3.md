# The measurements of release 0.3

A model ran these on idle virtual machines with 32 AMD EPYC cores, with all servers on tmpfs. Versions alternated within each of three rounds, each on a new cluster.
[Performance](../docs/performance.md) and [Measurements](../docs/reference/measurements.md) have the methods and the current figures. This entry has the gaps, the other runs, and the figures that they replaced.

## Gaps

| Gap | Cause | Outcome |
| --- | --- | --- |
| Without a trusted clock, `ls -l` takes twice as long as with 0.2.0 | `getxattr` of the ACL now returns `ENODATA`, where `EOPNOTSUPP` had made `ls` stop asking. `strace` counts 22 calls for 20 files, and 1 with 0.2.0. Each system call has its own clock probe. | Open. One probe for two system calls would let a paused machine answer from an expired lease. |
| Without a trusted clock, directory leases do not speed up `import xarray` | The probe takes the round trip that the lease saves | Open; the changelog now states the condition |
| Any `qos` limit halves the rate of a grid on a mount | Limited programs use no staging buffers | Stated in the reference |
| Library clients reach 73 to 80% of a `qos` limit in a job of 3 s | A fixed 0.8 to 1.1 s, of unknown origin: a job of 15 s reaches 95%. Mounts reach 100%. | Stated in the reference |
| A checkpoint of 512 MiB behind 2 ms is up to 34% slower than with 0.2.0 | Not established. It is at most 0.25 s, also shows with a trusted clock, and does not grow with the size. | Open |
| `status --check` exited with 1 straight after `cluster up`, in two of three starts | It reported an impaired etcd member once, and no ready standby once | Open. `cluster up` cannot simply wait for a clean check, because it also starts clusters with lasting warnings. |

With 8 mounts, even the first version fills limited links. Only its grid depends on free processors, so that setup separates leasefs from CephFS but not its versions.

## Caches behind 0.2 ms

Commit 12d519dd. With the mount and the delaying process, a call with one round trip takes about 0.6 ms.

| Workload | `trust_clock = false` | `true` | 0.2.0 |
| --- | --- | --- | --- |
| First `import xarray`, s | 4.77, 5.36, 4.65 | 2.13, 2.62, 2.23 | 4.89, 4.49, 4.94 |
| Repeated | 4.46, 4.92, 4.33 | 0.78, 0.94, 0.94 | 3.88, 3.98, 4.40 |
| First `ls -l`, s | 1.04, 1.14, 1.01 | 0.044, 0.068, 0.049 | 0.46, 0.50, 0.52 |
| Repeated | 0.94, 1.13, 1.03 | 0.049, 0.054, 0.033 | 0.45, 0.50, 0.53 |
| `stat`, ms | 0.77, 0.82, 0.83 | 0.003, 0.003, 0.004 | 0.69, 0.72, 0.78 |
| `stat` of an absent name, ms | 0.79, 0.82, 0.83 | 0.006, 0.007, 0.009 | 0.72, 0.74, 0.87 |
| Reading 20 kB, ms | 4.04, 4.52, 4.43 | 0.26, 0.25, 0.17 | 3.59, 3.70, 4.16 |
| Sequential read, ms | 0.60, 0.68, 0.66 | 0.064, 0.040, 0.034 | 0.56, 0.60, 0.65 |
| Random read, ms | 0.88, 1.05, 1.02 | 0.77, 0.85, 0.91 | 1.28, 1.36, 1.49 |
| Append, ms | 0.59, 0.65, 0.61 | 0.055, 0.030, 0.021 | 0.57, 0.60, 0.55 |
| Create, write and close, ms | 7.7, 9.2, 10.4 | 8.9, 10.3, 9.3 | 7.3, 7.5, 8.5 |
| `unlink`, ms | 2.8, 2.8, 3.3 | 4.1, 4.9, 4.1 | 2.5, 2.5, 2.7 |
| Checkpoint of 512 MiB, MiB/s | 1,360, 1,170, 1,270 | 1,480, 1,450, 1,150 | 1,490, 1,350, 1,390 |
| Its restart read, MiB/s | 1,550, 1,430, 1,490 | 1,670, 1,620, 1,580 | 1,460, 1,470, 1,370 |
| Random read through the library, ms | 1.58, 1.57, 1.75 | 1.61, 1.29, 1.23 | 2.09, 2.46, 2.35 |

## Further runs of commit 12d519dd

| One mount | System calls | With `leasefs run` | 0.2.0 |
| --- | --- | --- | --- |
| Grid of 1 MiB from 4 ranks, ms | 63, 53, 56 | 67, 54, 61 | 68, 76, 83 |
| `dd bs=512 count=100000`, s | 4.51, 3.58, 4.05 | 0.66, 0.55, 0.55 | 4.83, 4.15, 5.31 |
| `true`, ms | 1.0, 0.7, 0.8 | 17.4, 18.3, 18.2 | |

| Behind 2 ms | `trust_clock = false` | `true` | 0.2.0 |
| --- | --- | --- | --- |
| Checkpoint of 512 MiB, 8 ranks on 2 mounts, MiB/s | 598, 887, 730 | 783, 839, 697 | 839, 942, 935 |
| Its restart read, MiB/s | 794, 870, 904 | 1,030, 1,110, 1,040 | 692, 726, 728 |

| Restart reads, MiB/s | leasefs | 0.2.0 |
| --- | --- | --- |
| 128 ranks on one mount, segmented | 3,900, 3,820, 3,670 | 3,830, 3,750, 3,750 |
| Strided | 3,300, 3,100, 3,160 | 3,110, 3,130, 2,830 |
| Grid | 2,720, 2,700, 2,670 | 2,730, 2,570, 2,530 |
| Mesh | 1,970, 1,870, 1,730 | 1,470, 1,580, 1,440 |
| Records of 200 B | 293, 323, 307 | 234, 239, 232 |
| 4,000 library clients, segmented | 4,340, 4,190, 3,810 | 4,500, 4,180, 3,770 |
| Strided | 3,130, 3,040, 2,870 | 3,080, 2,980, 2,860 |

## Repetition at commit 223c16ce

These runs did not alternate with 0.2.0. The first round was disturbed by the host.

| 128 ranks on one mount, MiB/s | System calls | With `leasefs run` |
| --- | --- | --- |
| Segmented | 1,840, 2,050, 2,310 | 2,550, 2,750, 2,330 |
| Strided | 1,290, 1,600, 1,590 | 2,440, 2,720, 2,470 |
| Grid | 945, 1,030, 1,100 | 1,570, 1,780, 1,790 |
| Mesh | 654, 711, 707 | 860, 858, 927 |
| Records of 200 B | 15, 19, 18 | 91, 113, 95 |

Segments through system calls were below those of 12d519dd, 2,120 to 2,490, in two of three runs. That was on another machine, and was not followed up.

| 4,000 clients and 200 servers | Seconds |
| --- | --- |
| Recall | 0.496, 0.299, 0.311 |
| Failover: first commit; reclaim; slowest commit | 1.36, 1.28, 1.33; 0.34, 0.31, 0.34; 1.48, 1.46, 1.40 |
| Segmented | 2.97, 2.78, 2.58 |
| With a killed data server | 3.23, 2.92, 3.04 |
| Beside a killed and a stopped mount, with the same outcomes | 3.06, 2.69, 2.70 |
| Strided | 3.36, 3.08, 2.93 |
| 4 KiB to each file | 0.92, 0.75, 0.80 |

## Replaced figures

### The comparison at commit e874fd61

It was repeated because the virtual processors had waited 120 to 2,450 s in all for the host's in each round. In the repetition, the first round on loopback waited 1,830 s, and the others 14 to 118 s.

| Stall, s | leasefs | 0.2.0 | d7df6d7 | CephFS |
| --- | --- | --- | --- | --- |
| Segmented, 8 GiB, loopback | 2.10, 2.56, 2.02 | 2.42, 2.99, 2.20 | 2.19, 3.49, 2.72 | 4.83, 13.4, 4.83 |
| Strided, 4 GiB, loopback | 2.68, 4.50, 2.27 | 1.87, 4.33, 2.30 | 2.37, 5.14, 2.74 | 10.1, 40.7, 11.2 |
| Grid, 1 GiB, loopback | 0.92, 2.01, 1.10 | 1.02, 2.39, 1.32 | 4.53, 10.4, 4.75 | 28.5, 51.1, 25.1 |
| Segmented, 1,000 MiB, limited links | 5.13, 5.16, 5.13 | 5.13, 5.22, 5.13 | 5.24, 5.21, 5.14 | 7.03, 7.11, 6.76 |
| Strided, 1,000 MiB, limited links | 5.15, 5.18, 5.15 | 5.28, 5.37, 5.16 | 5.29, 5.24, 5.18 | 7.01, 6.68, 7.50 |
| Grid, 1,000 MiB, limited links | 5.11, 5.25, 5.14 | 6.13, 5.35, 5.21 | 14.4, 5.32, 5.19 | 44.9, 31.9, 26.8 |

| Read, MiB/s | leasefs | 0.2.0 | d7df6d7 | CephFS |
| --- | --- | --- | --- | --- |
| Segmented, 8 GiB, loopback | 3,460, 2,860, 3,750 | 3,080, 2,730, 3,780 | 4,640, 2,960, 4,050 | 3,610, 863, 3,130 |
| Strided, 4 GiB, loopback | 2,800, 2,380, 3,380 | 4,170, 2,500, 3,390 | 4,050, 2,310, 3,650 | 2,940, 1,500, 2,810 |
| Grid, 1 GiB, loopback | 2,260, 1,750, 2,800 | 3,160, 1,860, 2,500 | 2,950, 1,690, 2,860 | 1,200, 1,250, 2,310 |
| Segmented, 1,000 MiB, limited links | 360, 355, 344 | 351, 357, 359 | 361, 320, 346 | 217, 223, 236 |
| Strided, 1,000 MiB, limited links | 344, 358, 348 | 346, 338, 353 | 349, 352, 344 | 214, 219, 243 |
| Grid, 1,000 MiB, limited links | 339, 340, 342 | 329, 336, 350 | 340, 338, 345 | 217, 218, 222 |

### 128 ranks on one mount

Commit 5817017 on one virtual machine with 32 cores, which also ran 8 data servers on tmpfs. The host disturbed each third run.

| Checkpoint, MiB/s | System calls | With `leasefs run` |
| --- | --- | --- |
| Segmented, 8 GiB | 2,955, 3,175, 2,444 | |
| Strided, 4 GiB | 1,513, 1,575, 1,245 | 2,238, 2,385, 1,769 |
| Grid, 2 GiB | 986, 1,075, 889 | 1,703, 1,767, 1,424 |

### One machine over loopback

32 AMD EPYC cores, with 4,000 library clients and 200 data servers on tmpfs, so that the processors are the limit. Other tenants of the
host delayed some runs, most of all the first in each list. The runs alternated with those of 0.1.0.

| `leasefs bench` | Seconds | 0.1.0 |
| --- | --- | --- |
| `checkpoint --size 12G`, six runs | 3.1 to 6.7 | 3.7 to 10.3 |
| `checkpoint --size 8G --pattern strided` | 15.3, 7.0, 6.4 | 3.4, 4.7, 5.2 |
| `checkpoint`, 4 KiB to each of 4 files, nine runs | 0.62 to 1.04 | 0.55 to 0.84 |
| `recall --file-size 40G`; the bound is 0.5 | 1.15, 0.54, 0.30 | 0.17, 0.66, 0.28 |
| `failover --layouts 50000`: first commit | 1.58, 1.24, 1.24 | 1.10, 1.11, 1.16 |
| Then the reclaim of all layouts | 0.73, 0.88, 0.42 | 0.15, 0.18, 0.24 |

The peak memory was 68 MiB for a data server and 168 MiB for a metadata server.

### Unmodified programs

| Program | Behind 0.2 ms | Behind 2 ms | Bottleneck |
| --- | --- | --- | --- |
| Repeated `import xarray`, s; 0.8 to 1.0 on a local disk, and the target is three times that | 3.2, 3.2, 3.1; on an idle machine 5 to 6 times the local disk | 7.8, 7.4, 7.8 | 1,600 round trips, 700 of them for the times of directories |
| `ls -l` of 600 files, s | 0.09, 0.30, 0.13 | 0.18, 0.18, 0.21 | The kernel's requests to the mount |
