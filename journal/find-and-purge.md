# `find`, `purge` and access times

## Problem

A scratch file system must be purged by age. Reads did not update the access time, so no age was safe, and GNU `find` through a mount took 39 s for 193,000 entries.

## The walk

| Option | Verdict |
| --- | --- |
| A job on the server | Needs journaled progress, cancellation and a store for its output |
| A scan of the inode table | Has no names, no subtree and no directory permissions |
| **Bounded requests, with a cursor of names in the command** | A failover costs one retry, and Ctrl-C cancels. Each step resolves the cursor again, so it checks the permissions again and follows no link. |

Removal is a second request, which repeats every check and writes the record without a suspension in between. A repeated request finds its files absent.

## Access times

| Option | Verdict |
| --- | --- |
| `relatime` exactly | The first read after a write journals, which is every restart from a checkpoint |
| A batch of times every few seconds | A failover loses the only read in months, and the next purge removes that input |
| Mounts report their deferred opens | 1,000 mounts that each reread 5,000 files would add millions of lookups per second |
| **The open journals an access time that is a day old; the server computes an upper bound of the last use** | No record for a file of the last day. An open for reading and writing puts the time into the record of its layout. |

The first version recorded the time only in OPEN, and missed the opens that a STATPATH includes, which are most of those of a mount. A manual `cat` showed it.
Now the two functions that grant a layout record it.

The bound has three parts: the upgrade or restore, the closes that earlier terms knew only in memory, and deferred opens. A mount used to defer the opens of a leased
file forever, so the server would never have heard of the most used inputs. It now sends a real open once an hour. An hourly pass covers files that stay open.

The cost of the bound: after a failover, an age below 27 hours keeps all younger files until that age has passed again. `purge` reports them as `uncertain_count`.
The exact time in memory is not shown by `stat`, where it would go backward at a failover.

## Figures

A local cluster on a shared 32-core machine with a load average of about 200, so these are lower bounds. Empty files, 250 per directory; three runs, or one where there is one figure.

| Command | 1,004 entries | 193,000 entries | CPU time of the server |
| --- | --- | --- | --- |
| `find --older-than 1d`, no match | | 0.30 to 0.39 s | 0.2 s |
| `find`, all match | 0.07 to 0.14 s | 0.74 to 0.85 s | 0.4 to 0.5 s |
| `find --json` | | 1.7 to 2.1 s | 0.4 to 0.6 s |
| `purge --dry-run` | | 1.6 to 1.9 s | 1.0 s |
| `purge` of 96,000 files | | 6.8 s | |

The first version examined 2,048 entries per request, which took 2.5 to 4 ms and was the delay of any other request. With 1,024, the scan is as fast, and the purge of 96,000
files takes 6.8 s in place of 5.1 s. A checkpoint of 16 clients stalled for 0.45, 0.47, 0.45 and 0.28 s alone, and for 0.44, 0.42, 0.50 and 0.28 s beside a loop of `find`.
