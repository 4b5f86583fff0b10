# Long work on a data server

## Problem

Index builds and snapshots left the logic lock, but ran on the network threads, one of which carries the heartbeats. Log
replay, the search for lost or corrupt extents, the digest and parts of a copy visited every extent under the lock.

## Options

| Option | Verdict |
| --- | --- |
| A reserved thread for the MDS connection | Clients on the blocked threads would still wait, and report the server |
| All parallel work on a pool | The checksum of a read would queue behind an index build |
| A separate pool for work above 16 MiB or 32,768 extents (chosen) | Short jobs keep their path |

The index counts its lost payloads, which removes two scans. A store frees a large index on the pool too.

## Result

`bench checkpoint --clients 8 --size 2G --files 1 --pattern strided --record-size 64 --records-per-call 1024` on three data
servers, alternately, on a machine with a load average above 100. The new build has other changes too.

| | Servers marked down | Read, MiB/s |
| --- | --- | --- |
| Before | 3, 2, 10 | 91, 197, 30 |
| After | 0, 0, 0 | 162, 121, 329 |

`StepLengthTest` builds, replays, snapshots, loads and copies 4 million extents, and compares the thread CPU time of the
longest other step with that of the longest background job. A fixed bound would depend on the machine and the sanitizer.
