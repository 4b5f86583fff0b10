# An Open MPI write after a lost lock left no mark

- **Found by** an independent tester, a model. `flock lock mpirun ...` ran on a mount that was stopped for longer than its lease, while the job had no uncommitted writes. Its later writes gave `EIO`, which ompio ignored. The job exited with 0, and the partial file then replaced the good checkpoint. 4a339d2 does the same.
- **Cause.** `CallerCheck::admit_caller` refuses the request before `write_file` runs, so `record_write_result` never sees it. `is_error_ignored` would also skip its `kDataLost`, because every later `fsync` fails. But this job does not sync again, and ompio ignores the result of `close`.
- **Fix.** Such a write raises `SIGBUS`, as a failed read does. So does a write that gets `kDataLost` from its handle while the file has no mark, as after the release of a lost lock. For POSIX aio and for a thread that the mount may not trace, the main thread gets the signal.
- **Rejected.** A mark. The next lock holder may have rewritten and renamed the same file, which would then become incomplete.
- **Cost.** The job terminates, and cannot take the lock again and repeat the write. In a process that has loaded ompio, this also applies to the program's own aio, and to its `pwrite` if the mount may not trace it. As after any crash of a job, a script that ignores the exit status can rename the partial file.
- **Tests.** `test_ompio_write_after_a_lost_lock_is_saved_or_blocks_the_rotation`, `test_write_after_a_lost_lock_fails_and_preserves_the_file_of_the_next_holder`, `test_ompio_write_after_the_release_of_a_lost_lock_terminates_the_job`.
