# Programs on mounts at `4a339d2`

By an independent tester, a model. The scripts take the build from `LEASEFS_BUILD`.

## 1. An Open MPI job without space replaces its checkpoint with a corrupt one

- **Promise.** "Every setting gives right results" (docs/posix.md, MPI-IO). "Programs that ignore errors" does not list this case. The mount does return the error.
- **Symptom.** A quota or a full cluster refuses some writes of `mpi_checkpoint`, which checks every result and syncs. The job exits with 0, and its rename replaces the good
  checkpoint. The restart then finds wrong values. It needs no fault and shows with MPI-IO and PnetCDF: in independent writes, and in collective ones of 2 MiB.
- **Cause.** Open MPI 4's default `ompio` drops the result of `pwritev`. A refused write has no effect, so `fsync`, `close` and `rename` succeed, although the mount
  identifies MPI ranks and protects them from other ignored errors.
- **Test.** `test_mpi_job_without_space_keeps_the_previous_checkpoint`; `mpi_quota.py` runs all 12 combinations. Controls: `romio321` and HDF5 abort.

## 2. A deletion during grace gives its space to no write

- **Promise.** "A write that follows a deletion waits for its space" (docs/operations.md), and Continuity.
- **Symptom.** An idle mount has crashed, and the metadata server fails over within its lease. Another mount removes a file that nobody has open and writes a new one of the same size.
  It gets `ENOSPC` or `EDQUOT` after 3 s.
- **Cause.** The file is retained until grace ends, which takes up to a lease. `PendingDeletions::kTimeout` presumes after 3 s that it is in use.
- **Test.** `test_write_after_a_deletion_during_grace_gets_the_space`. Controls: either fault alone.

## 3. A failover ends the wait for a removed file

- **Promise.** Continuity, and "A call also waits up to 3 s for a file that has just been removed and is still open" (docs/sharing.md).
- **Symptom.** With one failover and nothing else, a rotation under a quota of two checkpoints fails with `EDQUOT`. `application_stress.py` showed it, with a file that was already closed:
  a mount keeps a read-only layout for a second.
- **Cause.** `PendingDeletions` of a new term is empty, although the state has files without names.
- **Test.** `test_write_after_a_failover_waits_for_an_earlier_deletion`. Its control has no failover.
