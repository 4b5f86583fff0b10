# Finds of `jobs`, on 0ba6e3f

Found by an independent tester, a model. The commits under test were 6addcc5, 953d51b, 8a49966 and c602006. The tests in
`test_mpi_unrecognized_errors.py`, `test_mpi_writes_after_loss.py` and `test_mpi_cleared_marks.py` of `tests/applications` are the scripts: run them with `--runxfail`.
Each has a control as its first parameter, and each find showed in at least 10 of 10 runs. Each link has the cause.

| Find | Promise in docs/reference/posix.md | Control |
| --- | --- | --- |
| [An ompio read succeeds without data after the mount has ended](../bugs/ompio-read-after-mount-exit.md) | MPI-IO: a failed blocking read raises `SIGBUS` | No signal; `romio321` |
| [The writes of ompio after a lost write get no mark](../bugs/ompio-writes-after-loss.md) | MPI-IO: a failed write counts as lost; Unchecked writes | No pause |
| [A refused write of an instrumented program leaves no mark](../bugs/ompio-instrumented-programs.md) | MPI-IO: a failed write counts as lost | A plain build |
| [A refused overwrite reads as the older bytes, and data sieving clears its mark](../bugs/ompio-refused-overwrite.md) | Incomplete files: a read stops before a lost byte | A larger quota |
| [The next shared write clears the mark of a refused one](../bugs/ompio-shared-pointer.md) | The list of programs that ignore errors lacks it | Free space |

## What held

- `mpi_load.py`, 17 minutes: 464 checkpoints (MPI-IO, PnetCDF and HDF5; ompio and ROMIO) and 1,420 SQLite transactions on three mounts, during 212 kills
  and pauses, each with a drain and a scrub (8a49966, 953d51b). No call failed, `fsck` passed, and no data server logged damage.
- 20 rounds of netCDF4, NCO, git, tar and rsync on three mounts, during 49 partitions of single servers.
- Blocking, collective, nonblocking and split reads of ompio failed the call or the job, during an outage and on a corrupt chunk.
- c602006: reads stayed below 8 ms while the only clock peer was cut off from the metadata server for 1,000 s. Nothing shows that the confirming probe ran.

## Leads

- An Open MPI program that is started without `mpirun` is no rank to the mount. It opened an incomplete file, and its short read returned `MPI_SUCCESS` (one run).
- `MPI_File_sync` failed once after data sieving had cleared the mark. The cause was not examined.
- c602006 with a peer that is ahead and a slow etcd: the confirming probe has only 500 ms, and can wait for two heartbeats. From the code.
- No rolling upgrade was run.
