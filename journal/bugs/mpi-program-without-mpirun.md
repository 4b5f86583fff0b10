# An Open MPI program without `mpirun` ignores the error of lost bytes (open)

- **Found by** an independent tester, a model. Its read of an incomplete file returned `MPI_SUCCESS`.
- **Cause.** `ompio` [ignores failed reads](ompio-ignores-errors.md), and the mount recognizes a rank by the environment that `mpirun` sets.
- **Test.** `test_program_without_mpirun_reads_no_lost_bytes`, an expected failure.
