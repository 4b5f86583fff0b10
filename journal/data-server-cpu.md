# The processor time of a data server

## Roofline

One server with 100 Gbit/s and eight NVMe drives. These are assumed figures of typical hardware, not measurements.

| Resource | Limit for writes, GB/s | |
| --- | --- | --- |
| Link | 11.8 to 12.4 | With packets of 1,500 to 9,000 bytes |
| Drives | 16 to 32 | 2 to 4 sustained each, so a file must use at least four to six of them |
| Memory | 50 | Four transfers per byte (network card, both sides of the copy, drive) of 200 GB/s |
| Cores | 2 each, as measured below | Seven for the link, plus the kernel's receive path |
| Backlog of 192 MiB | 12.4 | If a write is durable within 16 ms |

So the link is the limit, given eight cores and a replica on every disk. Three things stood in the way: one directory, two replicas of a file per
server ([several-disks.md](several-disks.md)), and at most four network threads. A server now has a network thread per disk.

## Method

`tools/data_server_cpu.py` on an otherwise idle virtual machine with 32 AMD EPYC cores: one server with one mirror in its own network
namespace, verified, three runs each. "Before" is the same build with both changes disabled, run alternately. The senders' cores run the server's
TCP receive path, which flatters it. The server's cores deliver its replies to the clients, which does the opposite.

## Large writes

On tmpfs, in WRITEs of 1 MiB. The kernel's workers allocate and fill its pages on the same cores, which takes half of their time.

| Cores and directories | GB/s | GB per core-second of the server's own threads |
| --- | --- | --- |
| 1 | 1.06, 0.98, 0.98 | 1.94, 1.86, 1.78; before: 2.00, 2.05, 1.98 |
| 2 | 2.17, 2.20, 1.88 | 2.16, 2.24, 1.84 |
| 4 | 1.78, 4.29, 3.64 | 2.20, 2.47, 1.96 |
| 8 | 3.74, 6.61, 6.83 | 1.84, 1.91, 1.98 |

The first runs with 4 and 8 cores were the first to touch that memory, and the workers needed three times as long. In a profile with eight
cores, the copy from the socket was 24% of the process, tmpfs's copy 18% and the checksums 14%; all code of leasefs was 6%. No lock showed.

## Small writes

4,000 clients with their own connections, WRITEs of 48 kB, one core, ext4. In microseconds per WRITE, with the kernel's workers:

| | Before | After |
| --- | --- | --- |
| Strided | 119, 113, 125 | 79, 77, 93 |
| Grid | 128, 118, 135 | 101, 107, 118 |
| Strided, GB/s | 0.39, 0.42, 0.37 | 0.61, 0.62, 0.51 |
| Grid, GB/s | 0.36, 0.39, 0.34 | 0.47, 0.44, 0.39 |
| 1 MiB behind a link of 400 MB/s, 32 clients | 1,113, 843, 945 | 727, 717, 868 |

The host withheld 40 s of processor time from the third run of "after", and at most 3 s from the others.

A quarter of the profile was switching between threads. Each submission woke the disk thread, which preempted the network thread at once, so groups
stayed small and each paid for its own write, sync and several switches. Each change alone, one strided run on another machine of that kind:

| Change | us per WRITE |
| --- | --- |
| None | 129 |
| `SCHED_BATCH` for the disk thread and its workers (kept) | 80 |
| The same for all threads | 77; not kept, since heartbeats would wait too |
| `SO_RCVLOWAT` while a payload arrives (kept) | 109; and 738 in place of 917 for 1 MiB behind 300 MB/s |

A batch thread preempts nobody when it wakes. So groups grow exactly when the core is saturated, and no timer delays a write on an idle one. On a
saturated core, a disk operation waits up to one time slice longer; the effect on small reads was not measured.

Wrong guesses: that tickets or index entries mattered. No function of leasefs exceeded 1.2%. Reads of 64 KiB from the socket in place of
256, to keep the checksums in the cache, gave 1.90, 1.97 and 1.77 GB per core-second against 2.00, 2.05 and 1.98.

What remains is mostly the kernel: a grant and a reply per WRITE.
