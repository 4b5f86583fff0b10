# A data server's logic lock

## Problem

One server stopped at 20,000 WRITEs of 48 kB or 40,000 of 4 kB per second on any number of cores, with its logic thread 90% busy. That was measured on Xeon cores
with library clients, so the figures below have no exact baseline: the load generator cannot speak the earlier protocol.

## Method

`tools/data_server_cpu.py --cores N --disks N --clients 256 --files 4 --batch-size B --parts P` on an idle virtual machine with 32 AMD EPYC cores, tmpfs, 32 logs, three runs.
Each connection has one running WRITE that is not bulk. The server verifies the checksums; nothing is committed or read back. The senders run its TCP receive path.

## Changes

| Four cores; each row includes those above | 48 kB, 4 per WRITE, GB/s | 4 kB, 16 per WRITE, 1,000 per second |
| --- | --- | --- |
| [Combined WRITEs](combined-writes.md), checked on the network threads | 2.04, 2.45, 2.28 | 127, 143, 111 |
| Entries are encoded there too; no copy of payloads; no sync on tmpfs | 3.39, 2.95, 2.84 | 166, 185, 146 |
| No task per part; one fence count per ticket | 2.70, 3.26, 3.74 | 213, 243, 273 |
| The same on eight cores | 3.89, 4.00, 4.75 | 232, 225, 213 |

With 1 MiB, four cores store 5.0 to 5.4 GB/s, and the server's own threads take 0.41 to 0.43 CPU-s per GB.

- **A payload is aligned if its padding is below 1/32 of it.** That was the worst case of the earlier limit of 128 KiB. Aligning everything from 32 KiB would store 4.5% more
  for records of 47,008 B. Those stay packed: tmpfs takes them unaligned, and a direct write copies them on the disk's thread.
- **An idle server showed as I/O wait,** because its disk thread slept in `io_uring_enter` with a pending poll. Without running operations it now waits on a semaphore.
- **The disk thread is woken after the lock is released,** because with eight disks those system calls ran under it for most groups. That came after the table, and was not measured.
- **Linking a write and its sync in the ring was not built.** A direct write completes on the ring's thread and a sync needs a worker either way, so it saves no wakeup.
  `RWF_DSYNC` would, but a FUSE file system with direct I/O may ignore it.

## What remains

Eight cores are no faster than four with 4 kB: the lock is full at about 4 us per part. Before the last change, a quarter of its time was cache misses in the tree of uncommitted batches, and the rest is flat.
One runtime per disk would remove the limit. It was not built: `DiskRouter`, the control loop, copies and reads all use the replicas of every disk synchronously.

## With 16 batches per WRITE

Batches of 48 kB are not bound by the lock. Three runs on an idle machine, with as many directories as cores:

| Cores | GB/s | Busy cores: the server's threads; with the kernel's copy into tmpfs |
| --- | --- | --- |
| 4 | 3.93, 3.98, 4.04 | 2.0; 3.8 to 3.9 |
| 8 | 6.38, 6.39, 5.86 | 3.7; 6.9 to 7.1 |

The cores are nearly full, and half of their time is a copy that a device does by DMA. In a profile the logic thread had 18% of the process's time, so one runtime per disk was again not built.

In the same session, 4,000 library clients wrote 8 GiB to 200 servers on tmpfs, alternating with commit 8280f62. Every run was verified.

| Stall, s | 8280f62 | Now |
| --- | --- | --- |
| Segmented, 4 GiB | 2.95, 1.54, 1.44 | 1.87, 1.84, 1.91 |
| Segmented | 3.95, 2.34, 2.20 | 2.74, 2.54, 2.69 |
| Strided | 4.54, 4.33, 4.22 | 4.98, 4.55, 4.86 |

Both targets are missed: segments reach 0.87 times the old rate in place of 1.2, and strided records 55% of that in place of 80. The loss of about 0.35 s does not grow with the
size, and the clients' processor time for segments is unchanged.
