# The data cache of a mount

## Problem

Every read went to a data server or to its own handle's read-ahead, so each process of a machine fetched the same header or
module again.

## Options

| Option | Verdict |
| --- | --- |
| The kernel's page cache | Its hits do not reach the mount, so a REVOKEVIEW or an expired view lease would have to drop the pages in time, also while the daemon is paused |
| Invalidate by stripe version | Keeps more across a commit, but must handle truncates and lost ranges separately |
| Key the bytes by file and change count | Chosen: a hit equals a READ at that view, and outdated bytes age out |

Writable handles bypass it, because each of their commits changes the key. Large reads of large files bypass it too: a restart
reads them once, and the copy runs under the runtime's lock. Processes that miss at the same moment each fetch the bytes.

With a round trip of 2 ms, a 4 KiB read after a new `open` took 3.6, 3.6 and 3.1 ms before, and 0.08, 0.15 and 0.16 ms after.
Filling the cache costs about 13%: a new mount read 32 files of 12 MiB at 211, 255, 226 and 221 MiB/s without it, and at 213, 197,
198 and 190 with it. The runs alternated, on a loaded machine.

A file that is open for writing still costs a round trip per read, for the view; see [view-leases.md](view-leases.md).
