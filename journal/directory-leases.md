# Names and attributes under directory leases

## Problem

Each `stat` took a round trip. So did each entry of `ls -l`, although the listing had just brought its attributes, and each
`fstat` of a file that Python had just opened. [path-prefetch.md](path-prefetch.md) had rejected leases on directories, because the first
create of a checkpoint would wait for a dead holder.

## Options

| Option | Verdict |
| --- | --- |
| READDIRPLUS, and timeouts in the kernel | The kernel uses those attributes only until their timeout, which nothing can shorten in time while the daemon is paused. With a timeout of 0 it asks again, so READDIRPLUS gains nothing |
| A lease per file | An import touches each file once, so each lease would cost the request that it saves |
| One lease per client, with a list of what it caches | 4,000 clients times thousands of files on the server, or a broadcast for each change |
| A lease on a whole directory, with its times and missing names | Python would need no request per module. But every create would wait for the holders |
| A lease on the small, unchanged files of a directory, with a version | Chosen |

The server remembers which inodes it has ever marked as leased under a directory's version, not who has them. Holders are tracked only
for the 100 ms of a lease. One request that passes the directory renews everything that the client has of it, also an hour later.

A checkpoint creates names, writes large files, renames what it has just written and removes large files. None of that is ever
covered, so it sends no callback; a scenario checks that. What can wait 100 ms for a dead holder is a change to a file of at most 1 MiB
that is older than a second, and the rename or `chmod` of a directory above one.

A handler does not wait for the revocation. It fails with `kRetryLater`, which changes nothing, and the directory gets no new lease
for a second. So `rm -r` pays one retry per second.

## Result

One cluster with two mounts, of which one used neither these leases nor [soft layouts](soft-layouts.md); the two changes were not timed
separately. They ran alternately, at a load of 19 to 108 on 32 cores. Seconds:

| Program | Round trip | Without | With | Local disk |
| --- | --- | --- | --- | --- |
| `ls -l` of 600 files | 2 ms | 2.05, 2.02, 2.04 | 0.18, 0.18, 0.21 | |
| First `import xarray`, one run | 2 ms | 19.3 | 10.4 | |
| Repeated | 2 ms | 16.7, 17.3, 16.2 | 7.8, 7.4, 7.8 | 0.78, 0.77, 0.80 |
| Repeated | 0.2 ms | 8.5, 7.9, 7.4 | 3.2, 3.2, 3.1 | 0.94, 1.02, 0.85 |

So three times the local disk is missed. On an idle machine behind 0.2 ms, the repeated import took 2.3 to 2.9 s against 0.4 to 0.5 s: the load hid
the gap. The repeated import makes 2,300 `stat` and `open` calls and waits for 1,620 requests: 708 for the
`stat` of a directory, which Python makes before each module, and about 470 for opens. The first kind is the price of never delaying a create.

## In the mount

The kernel still sends a GETATTR and a LOOKUP for each component. A directory's cached times may be outdated, so the cache answers
only if the path is known to start at that directory and ends at a regular file. For a relative path the mount compares the caller's
working directory or descriptor. Without that check, `stat data` in `/` would get an outdated time for a mount at `/data` that has a file
named `data`.

A closed handle of a leased file stays open for a second, so that the next `open` needs no request. Keeping all handles of an import
would make a warm one free of requests, but each renewal signs a ticket for each: 4,000 clients with 700 handles would need 1.1 million
signatures per second. The limit is 64.
