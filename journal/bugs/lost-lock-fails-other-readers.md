# A lost lock failed readers that had never locked (specified on mounts)

Found by an independent tester, a model. After a lease had expired, every handle of a locked file gave `EIO`, because the loss was counted per file.

In the library a lock belongs to its handle, and now only that handle fails.

On a mount, a process may lock one descriptor and read another, and so may the command of `flock FILE COMMAND`, or its sibling after `flock 9`. The kernel does not tell which processes share
a locked description. A guess from the ancestry would let some of them read without their lock, which is worse than a needless `EIO`. Such a reader must open the file again.

Cost: none. Tests: `test_library_handle_outlives_the_lost_lock_of_another_handle`; expected to fail: `test_reader_outlives_the_lost_lock_of_another_process`.

**Since specified** as a [deviation](../../docs/reference/deviations.md), without that expected failure.
