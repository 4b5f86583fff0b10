# Compaction under writes

## Problem

A replica was compacted only after 5 s without a change, and any write abandoned the compaction. Overwriting a 16 MiB file
each second filled four servers of 512 MiB. After an aborted write had filled the disks, no new log fitted, and 248 of 256 MiB
stayed used for a file of 40 MiB.

## Options

| Option | Result |
| --- | --- |
| Pause the replica's writes for the whole compaction | Not built: seconds for a large replica, during which fences wait. |
| Also pause stripe records | Not built: a replica that is behind its records is reported as incomplete and copied. |
| Punch holes into the log | Not built. It needs no free space, but recovery, running reads, spares and the space accounting all assume a dense log. |
| Copy in passes, and pause writes from the third | Chosen. A later pass finds the bytes that it has by offset, stamp and layout, as a replica copy does. |

The space that [grants](space-grants.md) keep for a replacement is at least the largest written log, so it also holds that
log's compaction. The overwrites above now use at most 162 MiB per server in samples 10 s apart, and 8 MiB once they end.

A compaction ignores grants, because it returns its space whether it succeeds or fails. A WRITE that finds the disk full meanwhile is
retried. Wrong guess: that one attempt per stripe version suffices. Concurrent writes took the new log's space, the attempt failed, and
the writer got `ENOSPC` with a third of the log as garbage. A failed attempt is now repeated when the free space has changed.

A log whose live bytes exceed the free space still cannot be compacted. That needs segments.
