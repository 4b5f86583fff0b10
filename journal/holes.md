# Holes and `st_blocks`

## Problem

`st_blocks` was the size, and `SEEK_HOLE` found no hole. So `cp`, `tar --sparse`, `put` and `get` wrote 200 MiB for a file with 4 bytes of data.

## `st_blocks`

| Option | Exact | Cost |
| --- | --- | --- |
| Ask the data servers at each `stat` | Yes | One request per stripe |
| Data servers report the visible bytes | Seconds after a commit | Each would build its index after every commit, which a checkpoint now avoids |
| The metadata server keeps the written ranges | Yes | Millions of ranges for a strided file |
| Each commit carries its byte count (chosen) | For bytes that are written once; else an upper bound | Two integers per commit and per file |

The file stores a lower bound of its holes, not an upper bound of its data. So an older file, an older client's commit and a restored
file all read as dense, which is always safe. A sparse file that is rewritten often becomes dense in `st_blocks`. The same counts
give the size after compression, but `st_blocks` leaves that out: every compressed file would look sparse, and `cp` would ask for its holes.

GNU tar reads nothing of a file with 0 blocks, so a file that is open for writing has at least one.

## `SEEK_DATA`

A READ can ask for a map of its stripe in place of bytes, and so shares the ticket, the versions, the retries and the choice of a replica. An
older server ignores the field, and its stripe counts as data. One answer per `lseek` would cost a request per stripe for each extent, so a
map has up to 512 ranges and the handle keeps it until the file changes.

Three things must not look like holes: lost ranges, uncommitted writes, and stores into a mapping. The kernel writes those stores back
before a `read`, but not before an `lseek`. So a file that may have some counts as dense on that mount.
