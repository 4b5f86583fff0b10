# Fresh and atomic reads on read-only handles

## Problem

A read-only handle kept the view of its last open, `fsync` or lock, while data servers answered with their latest
version. A read across two stripes returned half of a commit. A read at the old end of file returned 8 new bytes of 16.
MPI's sync, barrier, sync did not help: `MPI_File_sync` on a read-only handle reaches the file system under neither Open
MPI's own I/O nor ROMIO. So a read must see every commit that completed before it, with no hint from the program.

## Freshness

| Option | Cost | Verdict |
| --- | --- | --- |
| Ask the metadata server at each read | A round trip per read, also for prefetched bytes; 4,000 restarting ranks on one server | Only while the file is open for writing |
| Trust the versions in READ replies | None | Wrong: prefetched bytes, holes and the end of file need no READ |
| A delegation for as long as the client's lease | A dead reader stops a writer for 10 s | Rejected |
| A lease of 0.5 s, revoked by callback | Four requests per second and reading handle; a dead reader stops a commit for 0.5 s | Chosen |

No lease is granted while a handle is open for writing, so a checkpoint's commits find none, apart from those of its first
0.5 s on a file that existed. The lease comes with OPEN and is renewed in the background. It is not journaled: a new term
treats every read-only layout as a holder for its first 0.5 s. A data cache can rely on the same lease.

The same lease ends an evicted client's stale append offsets. An append needs one, and an eviction makes the client a holder
on the files that it was writing. A round trip per append would have been the alternative.

## Atomicity

Replicas keep only their latest version, so a read cannot name a snapshot.

| Option | Verdict |
| --- | --- |
| Read twice and compare | Wrong: with commits that alternate between two values, both passes can see the same mixture |
| Keep old indexes on the data servers | Ties compaction and memory to readers; not built |
| Repeat the read if a reply is ahead of the view | Chosen, but alone it starves under continuous commits |
| From the second repetition on, hold back commits for the read's duration | Chosen |

One READ that the end of file does not shorten is atomic by itself and is never repeated. The test is per file, not per
range, so an append also repeats a concurrent read of several stripes.

## Cost

Sequential `pread` through a mount, on loopback, old and new code alternately. The machine was heavily loaded (64 to 260 on
32 cores), so only the ratios mean anything. Microseconds per read, three or five runs:

| File | Read | Before | After |
| --- | --- | --- | --- |
| Closed | 4 KiB | 64, 42, 60, 34, 67 | 135, 51, 42, 38, 38 |
| Closed | 1 MiB | 2,297, 2,376, 1,973, 1,675, 1,829 | 2,228, 2,318, 1,389, 1,833, 1,565 |
| Open for writing elsewhere | 4 KiB | 30, 36, 51, 98, 58 | 109, 255, 302, 308, 335 |
| Open for writing elsewhere, view fetched before the read | 1 MiB | 901, 1,027, 1,028 | 1,765, 1,451, 1,798 |
| Open for writing elsewhere, view fetched beside the read (chosen) | 1 MiB | 1,953, 1,526, 2,003, 2,197, 2,920 | 2,789, 2,279, 2,245, 3,097, 3,197 |

A read of a file that is open for writing takes at least one round trip to the metadata server, prefetched or not. A lease
beside idle writers would remove it, but would let a dead reader lengthen a checkpoint.
