# An Open MPI write after a lost lock left no mark (open)

- **Found by** an independent tester, a model. `flock lock mpirun ...` ran on a mount that was stopped for longer than its lease, while the job had no uncommitted writes. Its later writes gave `EIO`, which ompio ignored. The job exited with 0, and the partial file then replaced the good checkpoint. 4a339d2 does the same.
- **Cause.** `CallerCheck::admit_caller` refuses the request before `write_file` runs, so `record_write_result` never sees it. `is_error_ignored` would also skip its `kDataLost`, because every later `fsync` fails. But this job does not sync again, and ompio ignores the result of `close`.
- **Test.** `test_ompio_write_after_a_lost_lock_is_saved_or_blocks_the_rotation`.
