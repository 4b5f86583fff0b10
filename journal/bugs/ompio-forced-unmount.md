# An ompio read after `umount -f` succeeds without data

- **Found by** the author of the [watchdog's rule for readers](ompio-read-after-mount-exit.md), and shown by an independent tester, a model. A rank that reads in a loop got `MPI_SUCCESS` without data in 6 of 6 runs. After `SIGKILL` or `SIGTERM` of the daemon it did in none of 12.
- **Cause.** `umount -f` aborts the connection, so the kernel fails the calls at once. The watchdog wakes only when the daemon ends. If the daemon is stopped or hangs, that lasts indefinitely, and the job can exit with 0.
- **Fix.** The watchdog also checks the connection, every 0.1 s. A blocking `poll` of `/dev/fuse` would wake it for each request. The calls before that signal are a deviation: the kernel fails them before any process can act.
- **Test.** `test_mpi_read_after_a_forced_unmount_is_correct_or_fails`.
