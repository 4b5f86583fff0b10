# The remainder of a failed Open MPI write read as zeros

- **Found by** an independent tester, a model. A quota refused the third MiB of an `MPI_File_write_at` of 6 MiB, and a later write extended the file. Only that MiB was marked. The next three read as zeros, and `user.leasefs.incomplete` omitted them. The rename stays blocked until the listed range is overwritten.
- **Cause.** The kernel splits the call into requests of 256 pages, and sends none after a failed one. `record_write_result` marks only that request. The arguments that `find_call_origin` reads have the end of the call.
- **Fix.** The mark extends to the end of the `pwrite` or `pwritev`, according to its arguments. Successful calls pay nothing.
- **What remains.** Only the failed request is marked if the mount may not trace the rank. The later system calls that ompio skips in a noncontiguous write are unknown to the mount. The rename is blocked in both cases.
- **Test.** `test_no_byte_of_a_failed_ompio_write_reads_as_zero`.
- **Cost.** Not measured. Only a failed write of ompio reads the caller's arguments.
