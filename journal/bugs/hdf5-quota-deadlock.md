# A large collective HDF5 write that exceeds a quota deadlocks (specified)

- **Found by** a model, during [the fix for ompio's ignored errors](ompio-ignores-errors.md), which it precedes. Four ranks write 128 MiB under a quota of 48 or 96 MiB, with Open MPI 4.1.4 and HDF5 1.10.8. With `romio321`, or with 2 MiB under a quota of 1 MiB, the job aborts.
- **Cause.** Stack traces show no rank in a call to the mount. One has left `MPI_File_write_at_all` and waits in `MPI_File_set_view`, while the others wait in `mca_fcoll_vulcan_file_write_all`. Presumably it is the aggregator, which has skipped the remaining cycles after its error.
- **Fix.** None was tried. As [in `H5Fclose`](hdf5-close-deadlock.md), the mount could only kill the rank.
- **Test.** `test_collective_hdf5_write_above_a_quota_ends`.

**Since specified.** `test_collective_hdf5_write_succeeds_only_within_the_quota` has replaced that test.
