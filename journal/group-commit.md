# Group commit: when to write, when to sync, and into how many logs

Method and hardware are in [roofline.md](roofline.md). Rates are MiB/s of user data. The disk slows
down during a series, so only neighbouring runs compare, and most cells have one or two runs. The
switches named here are performance-only prototypes in commit ad8b777.

## Problem

4,000 strided writers on 200 servers wrote 8 GiB at 259 MiB/s, with 903,000 disk requests for about
365,000 WRITEs. Each WRITE had its own group and sync, and a sync also writes file system metadata.
There were two causes. A log started a write whenever no write was running, even during a sync. And
the send window shrank whenever the latency passed 100 ms, which left fewer writes to share a sync.

| Series | Variant | Strided | Requests | Segmented | Requests |
| --- | --- | --- | --- | --- | --- |
| 1 | Before | 259 | 903,000 | 414 | 217,000 |
| 1 | Target latency 500 ms | | | 518 | 166,000 |
| 1 | Target 300 ms, syncs on a common 50 ms period (`TICK`); strided also accumulates | 394 | 338,000 | 424 | 180,000 |
| 2 | The window counts a quarter of the storage time | 320 | 629,000 | | |
| 2 | Also, less than 1 MiB waits for the running sync (chosen) | 392 | 314,000 | 439 | 162,000 |
| 2 | The same with a twelfth (`DW=12`) | 428 | 163,000 | 471 | 107,000 |

A twelfth is 7 to 9% faster, but allows a disk queue of 1.2 s, which small reads and etcd's syncs on
the same disk would share. That cost was not measured. Periodic syncs gained nothing with 32 clients
(strided 1,122, 813, 799 against 1,107, 807, 792).

## Acknowledging each durable batch, or one flush before commit

`LATEFLUSH=1` acknowledges after the write, and the client sends CONFIRM to every replica, which
syncs. The prototype does not recover from a crash before that sync.

| Workload | Each batch (chosen) | Flush before commit |
| --- | --- | --- |
| 32 clients, segmented, 4 GiB | 1,680; 1,173; 1,003 | 1,436; 1,348; 1,100 |
| 4,000 clients, segmented, 8 GiB, before the changes above | 414 | 460 |
| 4,000 clients, strided, 8 GiB | 392, with 79 s of client CPU | 377, with 135 s |

The guess that flushes limit the rate was wrong: the kernel merges concurrent ones, so 24,000 WRITEs
caused about 2,100. The gain is within the disk's drift, costs a round trip to every replica at each
commit, and leaves a client without a copy of data that is not yet durable.

## A log per replica, or one per server

`ONELOG=1` appends all groups of a server to one file, with shared preallocation and syncs. Its map is
only in memory, it never frees space, and it does not merge the groups of different replicas.

| 32 clients, 4 GiB | Per replica (chosen) | Per server |
| --- | --- | --- |
| One file, segmented | 1,173; 1,003 | 1,149; 1,068 |
| 50 files, strided | 920; 909, with 36,000 requests | 1,028; 925, with 11,000 |
| Three checkpoints in a row | 1,018, 816, 848 (with 64 MiB preallocation) | 1,063, 401, 273 |

It gains 2 to 12% with many files, and needs a garbage collector to delete a checkpoint. The last row
shows the cost of not freeing space on this disk. It was not run with 200 servers.
