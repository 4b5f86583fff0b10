# An Open MPI read succeeds without data after the mount has ended (open)

- **Found by** an independent tester, a model. A rank has a file open with `MPI_MODE_RDONLY`, as during a restart or an analysis. The daemon gets `SIGKILL` or `SIGTERM`, or `umount -f` ends it. `MPI_File_read_at` then returns `MPI_SUCCESS` and leaves the buffer unchanged, and the job exits with 0. `romio321` returns an error.
- **Cause.** The kernel fails the read with `ENOTCONN`, which ompio ignores. No daemon is left to send `SIGBUS`, and the watchdog kills only ranks with a writable handle: `handle_operations.cpp` sets `rank_process_id` for no other.
- **Possible fix.** Register read-only handles too, if the process has loaded ompio.
- **Test.** `test_mpi_read_after_the_exit_of_the_mount_is_correct_or_fails`.
