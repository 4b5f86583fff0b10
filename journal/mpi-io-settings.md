# Independent MPI-IO

ROMIO sieves an independent write with gaps: it locks, reads and rewrites the whole range, and each unlock commits. The mount was not
changed for this. The packages ship hints instead, which a site must install.

[docs/performance.md](../docs/reference/measurements.md#unmodified-programs) has the shares of each library. Behind 0.2 ms and at a load average of 37 to
160 on 32 cores, MPICH had reached 4 to 10% of `pwrite` by default and 77% or more with the hints. Behind 2 ms it reaches 10 to 13% and 59 to 77%.

The locked ranges of interleaved ranks overlap, so they take turns, and each rewrites its neighbours' bytes. A file system could avoid that only by
ignoring locks that the program has asked for. The hints are not installed as `/etc/romio-hints`, because that file applies to every file system.
With them, PnetCDF on Open MPI's ROMIO reaches 50 to 75%, and HDF5 33 to 46%.

## Open MPI's lock test

Open MPI's own `MPI_File_open` still creates a lock-test file per rank. With 8 ranks it took 50 to 206 ms, and 20 to 70 ms with
`--mca io romio321`.

Seconds for a checkpoint of 2 MiB on 4 mounts behind 2 ms, alternately, at a load of 50 to 68:

| Setting | 16 ranks | 64 ranks |
| --- | --- | --- |
| Default | 0.30, 0.27, 0.28 | 0.96, 0.88, 1.53 |
| `--mca sharedfp ^lockedfile`, which skips the test | 0.20, 0.20, 0.21 | 0.72, 0.52, 0.93 |
| `--mca io romio321` | 0.20, 0.14, 0.15 | 0.45, 0.22, 0.23 |

So ROMIO remains the documented setting. The kernel locks a directory for each create and unlink, so a mount performs its ranks' tests one at a
time, each with two journal writes. Only a create that returns before it is durable would shorten that, and names promise otherwise. No run had
more than 64 ranks. At the 260 to 470 creates and 310 to 440 removals per second of 10 separate mounts, each rank of a machine would add an estimated 45 to 70 ms.
