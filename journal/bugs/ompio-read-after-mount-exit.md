# An Open MPI read succeeded without data after the mount had ended

- **Found by** an independent tester, a model. A rank has a file open with `MPI_MODE_RDONLY`, as during a restart or an analysis. The daemon gets `SIGKILL` or `SIGTERM`, or `umount -f` ends it. `MPI_File_read_at` then returns `MPI_SUCCESS` and leaves the buffer unchanged, and the job exits with 0. `romio321` returns an error.
- **Cause.** The kernel fails the read with `ENOTCONN`, which ompio ignores. No daemon is left to send `SIGBUS`, and the watchdog killed only ranks with a writable handle.
- **Fix.** The mount counts the read-only handles of each process. At the daemon's end, the watchdog kills such a process if it is a rank, has loaded ompio, and still has a descriptor on the mount. Inspecting at each `open` instead would slow every reader, and would kill a rank whose `RELEASE` is outstanding.
- **Cost.** One system call for each read-only `open`, or a read of `/proc` outside the main thread. A descriptor of ompio looks like any other, so a rank that has loaded ompio is also killed for one of its own.
- **What remains,** by the code. `umount -f` fails the calls before the watchdog wakes, so a read in that interval is still ignored. A rank whose inspection takes more than a second is spared.
- **Tests.** `test_mpi_read_after_the_exit_of_the_mount_is_correct_or_fails`, `test_exit_of_the_mount_terminates_only_ranks_that_can_read_through_ompio`.
