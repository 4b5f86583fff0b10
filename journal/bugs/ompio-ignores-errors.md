# Open MPI ignored failed reads and writes

Found by an independent tester, a model. Under a quota or on a full cluster, a default Open MPI 4.1.4 job that checked every result and synced
exited with 0, and its rename replaced the good checkpoint with a corrupt one. After the `ETIMEDOUT` of an outage, a write was lost in the same
way, and a read left its buffer unchanged. Two twins showed during the fix: `EINTR` after a caught `SIGTERM`, and the POSIX aio of a large
collective write in a job that does not sync.

## Cause

`ompio` returns `MPI_SUCCESS` after a failed system call. A refused write had no effect, so `fsync`, `close` and `rename` succeeded.

## Fix

After a failure, the mount checks whether ompio has made the call: it is a `pread`, `pwrite` or their vector form, and the top 256 bytes of the
stack have an address in `mca_fbtl_posix.so`. For a thread of POSIX aio, or one that it may not trace, it knows only that the process has loaded
that library. That suffices for writes and signals, but not for reads.

- A failed write marks its range as lost before the call returns. The next `fsync` of the descriptor fails, unless the mark was cleared by a
  repetition or a truncate. The range extends to the end of the system call.
- A failed read raises `SIGBUS`, as in an incomplete file. A restart makes no later call whose error ompio reports.
- A caught signal does not end the call.

| Rejected option | Reason |
| --- | --- |
| Mark the failed writes of every MPI rank | A log, or the history file of a ROMIO job that has aborted properly, would become unreadable. |
| Mark at `fsync` or `close` | Rank 0 can rename before another rank has closed. |
| `SIGBUS` for writes | A program can compare the count in its `MPI_Status`, and repeat the write. |
| `SIGBUS` at the `close` after a failed read | The program may have used the buffer by then, or never close. |

## Cost

Successful calls pay nothing. A failed write of ompio takes a journal write, and without a metadata server up to three times `operation_timeout`.
A job that gives up after such a write leaves an incomplete file. A program that compares the count of an ompio read is terminated,
where it saw a count that means the end of the file.

## What remains

- A failed read raises no signal if the mount may not trace the rank. The signal would also hit its POSIX and ROMIO reads, whose errors the program
  handles. Test: `test_failed_read_of_an_untraced_rank_terminates_the_job`.
- The mount [recognizes](ompio-unrecognized.md) neither an Open MPI with built-in components nor a process that it cannot inspect.
- A collective HDF5 write of 128 MiB that exceeds a quota [hangs](hdf5-quota-deadlock.md), as it did before the fix.

Tests: `test_mpi_job_without_space_keeps_the_previous_checkpoint`, `test_mpi_call_during_an_outage_succeeds_or_fails_the_job`, and
`tests/applications/test_mpi_ignored_errors.py`.
