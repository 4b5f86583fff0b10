# The incomplete mark

## Problem

An Open MPI job that does not sync lost one rank's writes when that rank's mount was stopped for longer than its
lease. `close` failed, but Open MPI, netCDF and gfortran discard that result. The job exited with 0, renamed the file over its
previous checkpoint, and the restart read zeros. A rank that was killed halfway left both transaction counts at 0, because the
kernel closes its descriptors and the mount commits them.

## Decision

A mount that loses writes reports their ranges, and the metadata server journals them with the file. Readers ask the data
servers for holes within those ranges only, so other files pay nothing. Merging ranges down to 128 hides no committed byte.
The report is authorized by the layout's last ticket: the lease is gone, and the opener may have lost the permission to write.

A close by a killed process commits as before, but ends the layout as an abort, which `lost_transaction_count` counts. It sets
no mark: the job has visibly failed, and its log must stay readable and renamable.

## A late report must not hit a rewritten file

| Option | Outcome |
| --- | --- |
| A truncate counter in the view | A writer with an old view has its report ignored, unless every truncate recalls every writer first |
| Ignore layouts older than every writer that survived the truncate | Written first. An evicted client's writes succeed until it learns of the eviction, also after the truncate, and their report was ignored |
| Compare the last stamp with the truncate's cluster time | Chosen. A write that starts after the truncate has the higher time; a tie marks the file |

## The rename can overtake the mark

Rank 0 closes and renames while the other rank's mount is still stopped, ten seconds before anyone knows of a loss. So a rename
first flushes the source's writers on other clients, and fails if one of their layouts is aborted meanwhile. The price is that
the first rename of a log whose writer has just crashed waits one lease and fails. If the lease expired before the rename, the server
cannot tell a stopped mount from a crashed one. Refusing every file with a lost transaction would stop log rotation after each
crash, so that rename succeeds and the mark follows the file.

The rename of a directory first checked only its own entries, up to 65,536. It now walks up from each incomplete or written file, of which there
are far fewer than a tree can hold.

## Wrong guess: an error from `read` stops a restart

With short reads and `EIO` alone, restarts under Open MPI 4.1.4 with independent MPI-IO or PnetCDF still read zeros.
`MPI_File_read` returned success after a short count, and also after `EIO`, for which it only prints a line. Failing every read that
touches a lost byte would not help that, and the kernel turns an error in a later part of a large read into a short count anyway.
Only a failed `open` gets through. Failing it for everyone would make the committed bytes unreadable, so it fails for read-only opens by
processes that an MPI launcher has started. Opens for writing must succeed, because HDF5 opens a file before it truncates it.

The kernel pads a short page with zeros, and library callers take a short count for the end of the file. Both get an error instead.

## What remains

HDF5 1.10.8 deadlocks if one rank's metadata write fails during `H5Fclose`. It did so for each of three ranks whose mount was
stopped just before the close, and also on a local file system with `EIO` injected into one rank's small writes. The file is marked.
Letting writes succeed on a handle that has lost some would avoid the deadlock and break P5; killing the rank would also hit programs
that handle the error. Neither was built.

## Readers that hide a short read

A restart that opens with `O_RDWR` passed the check at `open`, and `ncdump` padded a short read with zeros. Failing every read that
touches a lost byte would hide committed bytes from `cat`, and would not help: netCDF reads 2 MiB at a time, and the kernel
turns the failure of the second request into a short count. So the mount also recognizes `libnetcdf` in `/proc/TID/maps`, and sends `SIGBUS`
if such a process or a rank reads short. Both looks happen only for incomplete files.

That missed a statically linked netCDF, and every process that the mount cannot inspect. Searching executables for netCDF's strings would
still miss the second kind. But only the classic formats are padded, and the file's first four bytes name them. Such a file now gives `EIO` in place of any
short count, and for each request that is full, because a second one may follow. That replaces the signal for netCDF programs. A process that
cannot be inspected may be an Open MPI rank, so its `open` fails.

`leasefs_attributes` has no spare byte and callers allocate it, so the library reports the mark through a function.

## A mount that crashes

The ranks on a crashed mount get `ENOTCONN`, which Open MPI ignores too. The ranges die with the daemon.

| Option | Verdict |
| --- | --- |
| The server marks the whole file when a rank's lease expires | After each node crash, the padding in a synced history file would fail reads and block the restart. |
| A second process reports ranges from shared memory | It needs a client of its own, and each write would pay for it. |
| A second process kills the writing ranks | Chosen. The job fails as if the machine had crashed. |

The watchdog holds `/dev/fuse`, so no call fails before the signal is sent. It takes the writers from shared memory: a scan of `/proc` would
miss a rank inside `close`, whose descriptor is already gone.
