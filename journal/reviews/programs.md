# Programs on mounts at `4a339d2`

By an independent tester, a model. The scripts take the build from `LEASEFS_BUILD`.

## 1. An Open MPI job ignores failed writes and replaces its checkpoint with a corrupt one

- **Promise.** "Every setting gives right results" (docs/reference/posix.md, MPI-IO). "Programs that ignore errors" does not list this case. The mount does return the error.
- **Symptom.** A quota or a full cluster refuses some writes of `mpi_checkpoint`, which checks every result and syncs. The job exits with 0, and its rename replaces the good
  checkpoint. The restart then finds wrong values. It needs no fault and shows with MPI-IO and PnetCDF: in independent writes, and in collective ones of 2 MiB.
- **Cause.** Open MPI 4's default `ompio` drops the result of `pwritev`. A refused write has no effect, so `fsync`, `close` and `rename` succeed, although the mount
  identifies MPI ranks and protects them from other ignored errors.
- **Test.** `test_mpi_job_without_space_keeps_the_previous_checkpoint`; `mpi_quota.py` runs all 12 combinations. Controls: `romio321` and HDF5 abort.
- **Variant.** The same holds for the `ETIMEDOUT` of a write or read in a metadata outage that exceeds `operation_timeout`. The write is lost, or the buffer stays unchanged, and the job
  succeeds: `test_mpi_call_during_an_outage_succeeds_or_fails_the_job`. These programs pass `MPI_STATUS_IGNORE`.

## 2. A deletion during grace gives its space to no write

- **Promise.** "A write that follows a deletion waits for its space" (docs/operations.md), and Continuity.
- **Symptom.** An idle mount has crashed, and the metadata server fails over within its lease. Another mount removes a file that nobody has open and writes a new one of the same size.
  It gets `ENOSPC` or `EDQUOT` after 3 s.
- **Cause.** The file is retained until grace ends, which takes up to a lease. `PendingDeletions::kTimeout` presumes after 3 s that it is in use.
- **Test.** `test_write_after_a_deletion_during_grace_gets_the_space`. Controls: either fault alone.

## 3. A failover ends the wait for a removed file

- **Promise.** Continuity, and "A call also waits up to 3 s for a file that has just been removed and is still open" (docs/reference/sharing.md).
- **Symptom.** With one failover and nothing else, a rotation under a quota of two checkpoints fails with `EDQUOT`. `application_stress.py` showed it, with a file that was already closed:
  a mount keeps a read-only layout for a second.
- **Cause.** `PendingDeletions` of a new term is empty, although the state has files without names.
- **Test.** `test_write_after_a_failover_waits_for_an_earlier_deletion`. Its control has no failover.

## 4. Stores into one byte of a sparse file exhaust a quota (regression from `8280f62`)

- **Promise.** None is clearly broken: docs/reference/sharing.md says that each write to a file with holes is presumed to fill one.
- **Symptom.** A program updates one mapped byte and syncs. Each write-back adds 4 KiB to the usage, until `EDQUOT` loses a store and marks the file as incomplete.
- **Cause.** `choose_store_unit` saves whole pages, and `Allocation::record_change` counts them each time.
- **Test.** `test_updates_of_one_byte_of_a_sparse_file_fit_a_quota`. Controls: `pwrite`, and `8280f62`.

## What held

| Check | Result |
| --- | --- |
| pjdfstest; fsx; IOR with POSIX and MPI-IO on four mounts | 8,798 cases; 4 runs of 5,000 operations; 4 verified runs |
| `application_stress.py`: logs, SQLite, netCDF, mapped counters, MPI, `cp`, `rsync`, `tar` | 520 s with over 50 faults; only the rotation under a quota failed (finds 2 and 3) |
| `loss_model_fuzzer.py` | Up to 660 files of a paused mount had no wrong byte. Up to 360 of a killed one showed only the documented short rewrites. |
| `quota_model_fuzzer.py` | 184 rounds without wrong content or an exceeded limit |
| `requeue_stress.py` | 38 requeued jobs were verified; 3 more had their rename refused |
| `mpi_calls.py` | Shared file pointers, appends, atomic mode and preallocation, with both libraries |

## Leads

- `quota_model_fuzzer.py 1068 1` gets `EDQUOT` for a dense append that fits with 14 KB to spare, in 3 of 13 runs. Its last calls alone passed 160 times. `sum_uncommitted_bytes` may count a commit twice.
- The three refused renames resemble the known issue of a crashed mount's idle descriptor. Two were HDF5 jobs, which probably do not truncate an empty file.
- Open MPI should also ignore `EINTR`, and the `EIO` of a corrupt chunk.
- `069db5a`, `32f96f8`, `4cdffc0`, `5356b83`, `4e1505d` and the C library's interface were only read. `43efbb0` was not examined.
