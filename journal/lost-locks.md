# A lost lock stops its holder's changes to all files

## Problem

A process held a lock file and was paused past its mount's lease. Another machine took the lock and saved the guarded file. The
first process went on under a new lease and overwrote it: only descriptors of the locked file failed.

## Who is stopped

| Option | Verdict |
| --- | --- |
| Every process of the mount | Unrelated jobs fail for as long as one process keeps a lost lock. |
| The process that set the lock | Misses `flock FILE COMMAND`, whose child writes, and `flock 9` in a script, where the locking process has exited. |
| Its process group or session | Includes the user's shell, and misses a child that calls `setsid`. |
| Every process that had the locked file open at the loss, and its descendants | Chosen. Their descriptors of that file fail anyway. |

The restriction ends when the owner unlocks or closes, which reports `EIO`. A process that opens the file after the loss is no
holder, so the next job on the same machine can take the lock. For that, no open completes before the mount has scanned `/proc`.

## When it is checked

A check at the start of a request is not enough: the request itself often discovers the expiry, and is then repeated under the new
lease. The scan cannot run at that point, under the runtime's lock, where it would delay renewals. So the request's `Precondition`
only compares a count of losses. If it has changed, the attempt is refused, the mount finds the holders, and the handler runs
again or fails. Without lost locks, a request pays two atomic loads and one comparison.

A library client is one process, so it refuses all changes until its lost locks are released.

## Orphans and mappings

A child that inherited the descriptor after the scan escaped once its parent had exited. Counting every process with the file open would
also stop the next job. But an exiting process closes its files before its children are reparented, so each close of a descriptor
from before the loss adds the closer's descendants that have the file open.

A write-back names no process. The mount checked the thread that had opened the file, which may have exited, and missed a child that
locks and stores into its parent's mapping. It now checks the opening process, its ancestors and its descendants, and refuses the stores if that
process has exited. `/proc/PID/maps` would be exact, but needs a lock that a process can hold while it waits for this write-back.
