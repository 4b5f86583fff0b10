# The watchdog waited for a caller that waited for the dead mount

An independent tester, a model, killed a daemon while a writer's `mmap` waited for a write-back. That call holds the lock of its address space. The watchdog read
the writer's environment, to learn whether it was an MPI rank, and that needs the same lock. It never began to fail requests, and kept the connection
alive. The caller, the watchdog and every `ps` on the machine hung until `umount -f`.

The daemon now decides at each writable `open` whether the process is a rank, which costs a read of its environment. The watchdog reads that of a rank again only to
notice a reused process id, in a child with a timeout of 1 s. After the timeout it kills the rank.

Test: `test_crash_ends_an_mmap_that_waits_for_a_write_back`.
