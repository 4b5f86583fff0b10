# No preload library: small writes through shared memory

## Problem

The [first preload library](preload-delegations.md) made each process a client, and its faults followed from that. A killed or
suspended process lost writes that had returned. Threads raced on the file offset. It loaded libstdc++ and spdlog into programs
that had their own, hid `mmap` from MPI, aborted near resource limits and needed a key. It was deleted.

Its replacement was to be a C library that copies each small `pwrite` into a ring that the mount owns. It had to be twice as fast
as FUSE where checkpoints would use it, and fully coherent.

## The prototype

Commit `edb1dec` has it, and `482a70f` removes it. Each call identifies its descriptor with `statx` and `F_GETFL`, copies the
record, and waits for the ordering delay that the mount publishes. A thread of the mount drains the ring, as do FLUSH and FSYNC.
That is the cost of a correct design or less, so the rates are upper bounds. The prototype is not correct: the mount stamps the
records late, and reads, `stat`, recalls and commits by age do not drain the ring.

`leasefs bench checkpoint --files 1 --pattern strided` on 2 mounts and 4 data servers on tmpfs, verified, in MiB/s. Three
alternating runs each. The round trip was added by a relay between two network namespaces.
The 32-core machine was loaded by other work, with load averages of 63 to 110.

| Added round trip | Writers | Record | FUSE | Ring | Ratio of the medians |
| --- | --- | --- | --- | --- | --- |
| None | 1 | 3,992 B | 109, 107, 99 | 1,350, 1,474, 1,405 | 13 |
| None | 1 | 47,008 B | 585, 580, 529 | 1,948, 2,434, 2,414 | 4.2 |
| None | 8 | 3,992 B | 261, 261, 256 | 738, 824, 807 | 3.1 |
| None | 8 | 47,008 B | 1,076, 1,035, 1,054 | 1,478, 1,642, 1,793 | 1.6 |
| 200 us | 1 | 3,992 B | 86, 80, 104 | 245, 344, 451 | 4.0 |
| 200 us | 8 | 3,992 B | 54, 56, 55 | 74, 78, 70 | 1.3 |
| 200 us | 8 | 47,008 B | 317, 282, 325 | 341, 295, 364 | 1.1 |
| 2 ms | 1 | 3,992 B | 89, 101, 106 | 194, 237, 256 | 2.4 |
| 2 ms | 8 | 3,992 B | 11.1, 11.6, 11.4 | 11.5, 12.4, 12.1 | 1.06 |
| 2 ms | 8 | 47,008 B | 111, 115, 117 | 131, 132, 136 | 1.15 |

An earlier series, at load averages of 117 to 235, gave 1.1 to 1.3 for the four shared cases with a round trip. Load favours the
ring, which needs no context switch. A first version published a delay of 0 whenever a drain outlasted the wait, and so overstated
the shared cases.

## Why it was removed

**On a shared file with a round trip of 200 us or more, the ring gains at most a third.** Each call waits for the clock's
uncertainty, about one round trip, whichever way its bytes travel. The ring passes the bar for a single writer, and for 4 KB records
on loopback, so it would also gain on a network whose round trip is a few tens of microseconds. That was not measured.

The second reason is that coherence was not built, and is most of the work. The process would need the mount's clock, layout,
space grant, lost locks and handle status, each with a protocol for changing it under a process that is stopped halfway through
a call. The mount would have to distrust every byte of the ring. The kernel's cached size and pages would miss the writes, as
they did with the first library.

Measure it again if writes to a shared file stop paying the ordering wait: the rows with one writer then apply. Until then,
`leasefs_pwritev` pays one wait for many records.

## The bound after stamp leases

Regular writes no longer wait, so the library's rate bounds that of a ring. 16 strided writers of 3,992 B records, 256 MiB in one file, 8 data servers
on tmpfs, a round trip of 200 us, three alternating runs at a load average of 28 to 87, all verified:

| Interface | Stall, s |
| --- | --- |
| 2 mounts | 3.15, 2.81, 3.41 |
| The library, in 2 processes | 1.24, 1.30, 1.54 |

The bound is now 2.4 times FUSE, from 1.3, so a ring could pass the bar. It would also avoid the kernel's lock for extending writes. Load favours the
library, a ring pays two system calls and a second copy on top, and its coherence is still unbuilt. It has not been restored.
