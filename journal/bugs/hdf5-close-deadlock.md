# HDF5 deadlocks if a write fails during its close (specified)

A model [found it](../incomplete-mark.md#what-remains) with HDF5 1.10.8, also on a local file system. The failing rank leaves `H5Fclose` while the others wait in a collective call. The file is marked.

The mount could only hide the error, which P5 forbids, or kill the rank. It cannot tell a write of `H5Fclose` from one whose error the program would handle, so neither was built.

Test, expected to fail: `test_hdf5_job_ends_if_a_write_fails_during_its_close`.

**Since specified.** `test_hdf5_job_does_not_succeed_if_a_write_fails_during_its_close` has replaced that test.
