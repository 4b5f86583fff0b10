# When a client compresses

A thread compresses about 400 MiB/s, and sends 1,700 MiB/s over loopback. So compression halves the stall behind slow links, and
would cost a client on fast ones much of its rate. [compression.md](compression.md) defines the measurements. Rates here are over loopback
to 8 servers on tmpfs, with `rectilinear_grid_3D.nc` on an idle machine unless stated otherwise.

| Rule | Result |
| --- | --- |
| Always | 4 mounts: 2,540 to 2,710 MiB/s, against 4,430 to 4,720 without compression |
| Threads of idle priority | Not built. MPI ranks spin at barriers, so these threads would starve in the main job. |
| While most bytes take over 50 ms to be acknowledged | On one core of a loaded machine, with WRF: 199 to 442 MiB/s, against 412 to 632 |
| And only while the jobs can outrun the links | 4 mounts: 4,680 to 4,820 MiB/s. One core: 1,670 to 1,750, against 1,760 to 1,870 |
| **The same with 20 ms, a geometric mean and half the bytes to detect fast servers** | Medians: 4 mounts 4,674 MiB/s against 4,502; one core 1,817 against 1,848 |

The wrong guess was that a client whose processor is the limit sees short latencies. Its slowest stage is the sending, so batches
queue there just as behind a slow link, and compression then lengthens the queue. The second condition compares the delivered rate with
the measured speed of the jobs, which includes their waits for a processor.

With an arithmetic mean of the jobs' times, one preempted job can pause compression for 2 s. The loss on one core is mostly the start of
each burst, which compresses until enough fast deliveries are known. That start is deliberate: a client that began without
compression would send its first send window unchanged, and in a short checkpoint that is much of its data.

Incompressible data costs one probe of 256 bytes per 64 KiB, and no thread switch. Medians of nine runs, before and after the whole change:
4,582 and 4,623 MiB/s through 4 mounts, and 1,762 and 1,887 MiB/s on one core. An earlier series, partly on a disturbed host, lost 3 to 7%.

## Behind links on an idle machine

`rectilinear_grid_3D.nc` through mounts, three runs each, at the same time as the incompressible ones.

| Pattern | Stall, model data | Stall, incompressible | Read, model data | Read, incompressible |
| --- | --- | --- | --- | --- |
| segmented | 3.83 to 3.88 s | 8.15 to 8.27 s | 186 to 195 MiB/s | 85 to 86 MiB/s |
| strided | 3.85 to 3.91 s | 8.14 to 8.16 s | 164 to 171 MiB/s | 78 to 84 MiB/s |
| grid | 3.97 to 4.08 s | 8.19 to 8.21 s | 150 to 178 MiB/s | 77 to 83 MiB/s |

## Behind links on a loaded machine

WRF through mounts, three runs each, alternating with incompressible data. The load was 90 to 180 on 32 cores.

| Pattern | Stall, model data | Stall, incompressible | Read, model data | Read, incompressible |
| --- | --- | --- | --- | --- |
| segmented | 4.13, 4.17, 4.63 s | 8.32 to 8.47 s | 160 to 163 MiB/s | 87 to 88 MiB/s |
| strided | 4.21, 4.78, 5.34 s | 8.21 to 8.32 s | 117 to 156 MiB/s | 76 to 84 MiB/s |
| grid | 5.82, 6.30, 7.00 s | 8.18 to 8.38 s | 107 to 124 MiB/s | 72 to 83 MiB/s |

The slow runs are probably short of processors, since `always` has them too: three more pairs of grid runs took 4.29, 6.54 and 7.11 s, and 4.21, 5.41 and 6.93 s with `always`.
With six such clusters at once on the loaded machine, the worst stalls were 5.65, 6.04 and 8.03 s.

## Slow disks, drains and repairs

WRF against incompressible data, three runs each, at a load of 100 to 140. For the first two rows, 16 ranks wrote 400 MiB through 4 mounts to 4 servers,
each on a loop device that the kernel's block controller limited to 20 MiB/s. The others are `tools/link_limited_copy.py --servers 12 --size-mib 1536`.

| | Incompressible | Model data |
| --- | --- | --- |
| Stall, s | 10.09, 10.09, 10.10 | 5.08, 5.04, 5.00 |
| Restart read, MiB/s | 75, 75, 75 | 152, 152, 151 |
| Stored, MiB | 1,545, 1,546, 1,546 | 741, 746, 740 |
| Drain: MiB copied; seconds | 258, 257, 257; 20.4, 16.3, 16.3 | 120, 135, 125; 3.7, 8.3, 10.0 |
| Repair: MiB copied; seconds | 289, 305, 257; 6.9, 8.7, 8.6 | 148, 126, 148; 4.9, 3.7, 4.4 |

A repair takes the time of its busiest link. Most drains took two to four times that; the cause is not established. With 6 servers the spread of the
replicas over the targets hid the gain: 9 to 25 s against 6 to 9 s.

## Rejected: compressing for capacity on an idle cluster

`auto` stores the data of a client with fast servers unchanged. A budget of 3% of the client's processors would not help, because a model writes its
history in bursts at the speed of memory. A budget that accumulates between bursts would slow such a burst by up to 45%, as `always` does. Neither
was built. Compression of idle replicas by the servers would cost the clients nothing, and was not tried.
