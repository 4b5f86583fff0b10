# Independent MPI-IO

ROMIO sieves an independent write with gaps: it locks, reads and rewrites the whole range, and each unlock commits. The mount was not
changed for this. The packages ship hints instead, which a site must install.

One machine at a load average of 37 to 160 on 32 cores, so only ratios mean anything:

| Library | Share of `pwrite` on the same mounts |
| --- | --- |
| MPICH, by default | 4 to 10% |
| MPICH, with the hints | 77% or more |
| Open MPI, by default | 84% or more |

Open MPI's own `MPI_File_open` still creates a lock-test file per rank. With 8 ranks it took 50 to 206 ms, and 20 to 70 ms with
`--mca io romio321`.
