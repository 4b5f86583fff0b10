# Log entries encoded outside the lock, and the upgrade of stored data

Tested at commit 915b7352 by a model that did not write the log changes (5057cff5, e359b6ee). It did write data format 3, so
the upgrade check is not independent for that part. No bug was found.

## Read

| Risk | Finding |
| --- | --- |
| Padding is zeroed in place, on a network thread | Each part of a frame has its own padded slice. Slices of copied or compacted data have no spare capacity, and are packed. |
| Packed payloads are copied only when the write is submitted | The operation owns them until it completes, and nothing changes them |
| A group of 1,024 entries has more buffers than `IOV_MAX` | The write continues with the remaining vectors; for direct writes each is a whole number of blocks |
| Completions are handled outside the runtime's mutex | Only the operation's own state changes there. The promise is set under the mutex. |
| A wakeup of the ring's thread is lost | Each wait is announced under the queue's mutex |
| A fence passes a running part | The parts of a ticket share one guard, which the last of them releases |
| Syncs are skipped | Only if the directory is on tmpfs |

## Run

Five data servers with direct writes on ext4, and two metadata servers. Six threads on two mounts wrote random and compressible
records of 1 B to 1 MiB, with sizes around the block and alignment limits, and truncated their files. Each file was compared with
a model in memory, once with each data server killed. A changed byte of the model was reported.

1. The earlier program wrote files with two and three mirrors, for 7 s.
2. It was stopped, or all its processes were killed right after the last `close`.
3. The new program started, and the files were compared, scrubbed and checked with `fsck`.
4. The same files, and new ones with 3+2 shards, were written for 25 s. Meanwhile one or all data servers were killed, one was paused
   for 2 s, or the active metadata server was killed. Step 3's checks followed again.

| Earlier program | Its end | Write calls | Faults | Failed calls, wrong bytes, corruptions |
| --- | --- | --- | --- | --- |
| 071fcf7 | Stopped | 29,144 | 11 | 0 |
| 071fcf7 | Killed | 19,375 | 3 | 0 |
| 6dcdf17 | Stopped | 29,758 | 10 | 0 |
| 6dcdf17 | Killed | 22,852 | 12 | 0 |

Both earlier data servers then refused the directory, and named format version 3.

## Not covered

A real power loss: a killed process leaves the page cache intact. Servers with several disks, and uncommitted writes across the upgrade.
