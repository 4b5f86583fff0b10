# Writes at a memory limit aborted the program

## Found

By an independent tester, a model. Writes under `RLIMIT_AS` ended in `SIGABRT`, also with 16 MiB free.

## Cause

The client handled no failed allocation: neither the `mmap` of the buffer pool nor `std::bad_alloc`. The effect on files
is that of a killed client.

## Failed attempts

**A check before each call** (6321760, 903bc1f). A connect, read or write made a trial mapping of its buffers and a margin
of 16 MiB, and returned `ENOMEM` if that failed. To protect the margin, the connect started the resolver threads, and each
thread mapped its malloc arena at its start. Another independent tester, a model, found two regressions (finds 1 and 2 of
[exits](../reviews/exits.md)):

1. Small transfers got `ENOMEM` with 200 to 900 MiB free before the connect. glibc maps a 64 MiB arena for each thread
   while one fits, so the remainder was often less than the 48 MiB that a read required.
2. Eight threads that read 4 KiB got `ENOMEM` with 128 MiB free, because their trial mappings existed concurrently.
   Under `mlockall(MCL_FUTURE)`, reads were 100 times slower.

**The same check without side effects.** A prototype around `leasefs_pread` and `leasefs_pwrite` compared
`/proc/self/statm` with the limit, and started threads and arenas on demand. Find 1 remained, and so did some aborts.

Results of `memory_probe.c` in mode `start`, one run for each of 200 limits from 20 to 1015 MiB free:

| Library | Success | Error | Abort | Still running after 5 s |
| --- | --- | --- | --- | --- |
| a2f51fa, before the check | 165 | 5 | 22 | 8 |
| 903bc1f, trial mapping | 88 | 112 | 0 | 0 |
| Prototype with `statm` | 97 | 101 | 2 | 0 |
| Check removed | 180 | 5 | 15 | 0 |

A check in advance must assume the worst case, and cannot see the free memory inside the arenas, so it refuses programs
that fit. Not tried: `mallopt(M_ARENA_MAX)`, which changes the allocator of the whole program, and catching
`std::bad_alloc`, which would unwind through the runtime lock and half-built batches that a later commit could save. A fix
needs buffer allocation that can fail before a write has any effect, and reserved memory for the commit.

## Fix of the regressions

The check, the early arenas and the early resolver threads are removed, so the abort was back. It also occurred in narrow
ranges of higher limits, where the arenas leave almost nothing: from 400 to 599 MiB free in steps of 1 MiB, 43 of 800 runs
aborted, the highest at 548 MiB. With a2f51fa, 31 aborted and 19 were still running after 2 s. The ranges differ slightly:
421 and 485 MiB now abort in each run. The probe maps 562 MiB instead of 561, and rounds its limit down to whole MiB.

## Fix

A reserve, which `leasefs_connect` maps before any arena exists (`common/memory_reserve`). A failed `mmap` of the buffer pool takes pages from it, and a failed
`new` frees parts of it and tries again, so nothing unwinds. A call starts only if the reserve could serve its buffers, and otherwise returns `ENOMEM`; commits and
closes may use the rest. Read-ahead, compression and the growth of batches stop while the reserve is in use. Unlike the checks above, it makes no system call while the
reserve is full, and refuses no small transfer because of the arenas.

| Step | `write_at_memory_limit`, which lowers the limit to 0 |
| --- | --- |
| Only address space, which the handler unmaps | Aborted: above its limit, a process gains nothing by unmapping |
| Each thread also creates its arena at its start | 14 of 15 runs aborted. Wrong guess: the failing thread was the caller, whose main arena cannot grow. |
| Also 2 MiB of heap blocks, which the handler frees first | 15 of 15 returned `ENOMEM` |

`transfer_near_memory_limit` passed at all 51 limits from 0 to 150 MiB. The library still aborts if the reserve runs out, as when other threads take what it frees.

## Test

In `tests/unit/api/`. Find 1: `test_small_transfer_succeeds_under_a_high_address_space_limit`. Find 2:
`test_concurrent_reads_under_a_memory_limit_succeed`. Both fail with the check.

For the abort, and no longer expected failures: `test_write_at_a_memory_limit_does_not_abort`,
`test_transfers_near_a_memory_limit_succeed_or_return_enomem` and `test_close_with_an_exhausted_heap_does_not_abort`, which now requires success. Their README row is fixed.

## The copy of a client's own writes

After a read, a client that is a file's only writer copies its writes, in order to read them without a commit. That copy had no reservation, and 20 of 271 runs of
`transfer_concurrently_near_memory_limit` aborted there on a busy machine. It is now optional, like read-ahead, and none of 530 runs aborted.
