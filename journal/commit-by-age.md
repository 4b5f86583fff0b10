# Mounts commit by age

## Problem

A job that logged one line per second and kept its file open showed 0 bytes on other machines after 75 s, and lost all of it with
its mount. `nc_sync` and Fortran's `FLUSH` only call `write`.

## Decision

A session option, which mounts set, commits a handle after 0.6 to 1 s without activity, and when its oldest write is 12 to 15 s old.
The idle limit is below one second so that a line per second is committed each time. Both limits are drawn for each transaction, which spreads
the commits of a job's ranks. A handle is not idle while a call is in progress, its batches are unacknowledged or the session's
buffer is full, so a checkpoint that waits for the servers does not commit each second. Writes go to the next transaction meanwhile.

No caller waits for such a commit, so a timeout would only destroy data. Commits and batches are therefore repeated while the lease
holds, until a call has waited for them for the operation timeout. That call may take up to twice the timeout. A repeated commit
[keeps its request id](bugs/false-loss-after-background-commit.md).

`syncfs` cannot be used. Linux sends `FUSE_SYNCFS` only to virtiofs and `fuseblk` servers. A flag for other servers has been proposed, and
the kernel at hand (7.3, protocol 7.46) does not offer it in INIT.

## Cost

Stalls in seconds of a checkpoint in 4 shared files that the servers limit to 16 s, so that every rank reaches the age limit.
Runs alternate. The real ones use `tools/link_limited_stall.py --servers 16 --link-mib-s 16 --seconds 16` with the two session options forced off and on,
on a 32-core machine whose load average from other work rose from 62 to 215.

| Clients | Off | On |
| --- | --- | --- |
| Simulator, 80 sessions on 10 servers, strided, 128 MiB buffers | 16.111, 16.106, 16.108 | 16.116, 16.112, 16.114 |
| The same with 1 MiB buffers | 16.108, 16.103, 16.108 | 16.110, 16.105, 16.105 |
| 64 ranks on 16 mounts, segmented | 16.72, 16.44, 16.74 | 16.42, 16.49, 16.31 |
| 1,000 library sessions, strided | 16.85, 18.48, 21.68 | 17.60, 20.16, 18.78 |

The last row follows the load more than the option, and cannot resolve a few percent. 4,000 mounts were not measured.
