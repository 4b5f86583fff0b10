# One request per path

## Problem

The kernel sends a GETATTR for each directory's permissions and a LOOKUP for each name. With current answers that was one round
trip per component, and one more for the start.

## Options

Only the last one was built.

| Option | Verdict |
| --- | --- |
| Timeouts in the kernel | Old answers after another machine's change |
| Leases on directories, revoked by callback | The first create in a checkpoint's directory would call back every client that had just resolved it, and wait for a dead one. A lease short enough for that has expired before the next checkpoint, so the first open gains nothing |
| Leases on names and permissions only | The GETATTR for a permission check equals that of `fstat`, which needs the times and the link count |
| No `default_permissions`, so no GETATTR | Nobody would check the open of a FIFO or socket |
| Predict the path from the thread's last one | A prediction that runs past the end of the call would answer the next call |
| Read the path from the caller's system call | Chosen: no state on the server, and nothing to revoke or to recover |

## Why no answer is old

Every path starts with a GETATTR of its first directory, and that request always goes to the server. The prefetch then answers
only the exact sequence of LOOKUPs, each once; any other request of the thread ends it. So each answer was fetched during its
own system call. A wrong guess, such as a relative path that starts outside the mount, costs a round trip and no result.

That was not enough for sizes; see [bug-kernel-size.md](bugs/kernel-size.md). Two other things needed more than that order:

- The kernel holds the directory's lock for a LOOKUP, but did not for the prefetch. An answer from before this mount's own `mkdir`
  or `rename` would detach or move a working directory. So the mount numbers its changes by entry, and asks again.
- Before a create or removal the kernel checks the parent a second time. That GETATTR is answered once, and only during the same
  call. Its attributes reach no program.

## Result

Median milliseconds, three directories deep, with a round trip of 2 ms. Three alternating runs at a load average of 37 to 160 on
32 cores:

| Call | Before | After |
| --- | --- | --- |
| `stat` | 16.5, 16.7, 13.5 | 3.2, 3.7, 3.2 |
| Read-only `open` | 25.7, 26.6, 18.3 | 9.3, 11.3, 7.8 |
| Create | 30.7, 36.7, 24.3 | 14.6, 16.5, 10.7 |
| `unlink` | 24.7, 29.5, 21.2 | 8.8, 11.0, 7.9 |

The figure for a create still includes a STAT for the kernel's permission check of the new file, which the reply to OPEN now answers.

## Not done

A read-only `open` still takes a second round trip and two journal records. Its layout keeps a removed file alive and tells a new
term who may hold a view lease; both would have to be reclaimed during grace. Listings bring no attributes to the kernel: a later
`stat` must see a commit that followed the listing, so each entry of `ls -l` costs one round trip.
