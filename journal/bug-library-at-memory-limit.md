# Writes at a memory limit aborted the program (partly fixed)

## Found

By an independent tester, a model. Writes under `RLIMIT_AS` ended in `SIGABRT`, also with 16 MiB free.

## Cause

The client handles no failed allocation: neither the `mmap` of the buffer pool nor `std::bad_alloc`.

## Fix

Under `RLIMIT_AS` or `RLIMIT_DATA`, a connect, read, write or append first checks with a trial mapping that its buffers
and a margin fit. Otherwise it returns `ENOMEM` and has no effect. The margin lets a sync or close save the earlier
writes. Worker threads, whose stacks and malloc arenas would take that margin, start only with 256 MiB free.

The check alone failed in a sweep of the free address space: with about 76 MiB, the late start of a resolver thread and
a new malloc arena took the margin. The connect now starts those threads, and each thread allocates when it starts.

An allocation that fails nevertheless still aborts: if the program itself takes the margin, if concurrent large calls
together exceed it, or under `vm.overcommit_memory=2`. The effect on files is that of a killed client. Catching
`std::bad_alloc` was rejected without a trial: it would unwind through the runtime lock and half-built batches, which a
later commit could save.

## Cost

A call near the limit is refused even if idle buffers of the pool would have sufficed. Each read and write reads the
clock, and calls `getrlimit` twice per millisecond or 512 KiB; with a limit, also `mmap` and `munmap`. The time was not
measured.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_write_at_a_memory_limit_does_not_abort`,
`test_transfers_near_a_memory_limit_succeed_or_return_enomem`, and the expected failure
`test_close_with_an_exhausted_heap_does_not_abort`.
