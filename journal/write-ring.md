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

TABLE

## Why it was removed

**The ring is several times as fast for a single writer, but not for a shared file across a network.** There each call waits for
the clock's uncertainty, about one round trip, whichever way its bytes travel. Shared files are what checkpoints write.

The second reason is that coherence was not built, and is most of the work. The process would need the mount's clock, layout,
space grant, lost locks and handle status, each with a protocol for changing it under a process that is stopped halfway through
a call. The mount would have to distrust every byte of the ring. The kernel's cached size and pages would miss the writes, as
they did with the first library.

Measure it again if writes to a shared file stop paying the ordering wait: the rows with one writer then apply. Until then,
`leasefs_pwritev` pays one wait for many records.
