# The blocks that ompio skips after a failed write read as zeros (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model. With a strided file view, one `MPI_File_write_at` or `MPI_File_write_at_all` of 6 blocks exceeds a quota and returns `MPI_SUCCESS`.
  After a later write extends the file, the last 3 blocks read as zeros without an error. The job exits with 0. Also in b017dc9.
- **Cause**, inferred from the offsets. ompio makes one system call per block and none after a failed one. `extend_to_call_end()` covers only the failed system call.
- **Test.** `test_no_block_of_a_failed_strided_write_reads_as_zero`, expected to fail for `write` and `write_all` with a quota of 1 MiB.
