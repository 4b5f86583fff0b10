# The lock of a killed process ended before its writes to other files were committed

An independent tester, a model, found it. A process held a lock on one file, wrote another and was killed. The next holder, on another machine, read the old content in 16 of 20 handovers.
With SQLite and `synchronous=OFF`, it found no journal, which corrupted 5 of 20 databases for good.

## Cause

The kernel closes an exiting process's descriptors by ascending number, and each FLUSH committed only its own file before it released that file's locks.

## Fix

A FLUSH that may release locks first commits every handle through which its process may have written: those that it, an ancestor or a process that has ended opened.
That is any close of a file on which the process has a record lock, also through another descriptor, and in any state of the process, because an `execve` is not detectable.
A handle of an ended process that the kernel has released counts only if this process or a killed descendant has closed it. Otherwise a killed job's commits to an unavailable server would delay every unlock of the mount.
It also waits for those whose close has begun, because a fatal signal ends their FLUSH early. Committing all handles of the mount would need no `/proc`, but every `flock FILE COMMAND` would then commit another job's checkpoint.
A descriptor that an unrelated, living process has passed over a socket is not covered.

Tests: `test_lock_of_a_killed_process_outlasts_its_commits_to_other_files`, `test_lock_outlasts_commits_after_other_ends_of_the_writer`, `test_waiting_closes_do_not_delay_the_unlock_of_another_file`.
