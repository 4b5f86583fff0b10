# Writing to servers on tmpfs

## Problem

With 8 mounts, 32 writers and 8 data servers on tmpfs, a file of 2 GiB took 12 s of CPU time, and reached about
3,100 MiB/s on 32 cores. Four times CephFS is about 5,600. A profile of the whole machine showed:

| CPU time, s | Spent on |
| --- | --- |
| 3.3 | `fallocate`, which holds the lock that the log's writes need |
| 2.2 | The first touch of new buffers |
| 1.7 | Copying into tmpfs |
| 0.5 | The servers' checksums, on another core than the one that had received the bytes |
| 0.5 | Timers in `tcp_write_xmit` |

The timers were a surprise. Connections left BBR only after they were established, and by then BBR had turned on
the socket's pacing, which a change of the algorithm does not turn off.

## Changes

One run each, of two files on a new cluster, with a send window of at most 32 MiB. The files were not read back.
The first file's rate depends mostly on whether the host has to back the virtual machine's new pages.

| | MiB/s | CPU time of the second file, mounts and servers, s |
| --- | --- | --- |
| All three changes | 5,046, 4,996 | 2.8, 6.0 |
| But leaving BBR late | 4,696, 3,856 | 3.2, 6.3 |
| But with checksums as a separate job | 3,703, 5,170 | 2.8, 6.4 |
| But with `fallocate` on tmpfs | 3,155, 4,134 | 2.9, 6.7 |

## What else was tried

Three files in a row, one run each, not read back:

| | MiB/s | Verdict |
| --- | --- | --- |
| The three changes | 4,718, 5,072, 5,097 | |
| Reads of at most 256 KiB from a socket | 4,581, 5,272, 5,279 | Kept. With 128 KiB, the checksums took 0.17 s in place of 0.41 |
| And a credit of 2 MiB | 3,939, 5,279, 5,295 | Saves memory, not time |
| And a send window of 16 MiB | 4,320, 4,971, 5,263 | The same |
| And that window with a splice pipe of 256 KiB | 4,378, 5,397, 5,469 | Too little for the [per-user limit on pipes](zero-copy-sends.md) |

Wrong guess: that shorter queues would gain 20%, as they once had. Probably they had only hidden the waits for
`fallocate`.

## What remains

A file takes about 9 s of CPU time. About 3.6 s are tmpfs allocating and filling pages, which fio pays too. The
copies from the socket and through FUSE take 2 s. In one round, fio reached 8,200 MiB/s, CephFS 1,703 and a verified
first file 4,040. So the target would need 83% of fio's rate, with three more copies than fio on the same cores.
