# Ten million small files

## Problem

With [placements from rings](placement-rings.md), a small file takes 155 bytes in a snapshot, so 10 million still exceeded the limit
of 1 GiB. Rebalancing read all files, and `fsck` made two round trips per file in turn.

All figures are from a machine with 32 cores at load averages of 70 to 180. `SmallFilesTest` runs the real metadata server in the
simulator, with 200 scripted data servers; [performance.md](../docs/reference/measurements.md#ten-million-small-files) has its results.

## The limit

| Option | Verdict |
| --- | --- |
| Compress snapshots | The limit must also hold for incompressible attributes |
| A fifth of etcd's quota | 10 million files would fit only with names of up to 19 bytes |
| A quarter (chosen) | Two snapshots and the overdue journal take 69% of the quota. A backup then outgrows one Protocol Buffers message, so it stores the state outside |

A snapshot of 10 million files (1.55 GB) went through three real etcd members with default settings. Two servers loaded it in 55 and 68 s,
and a backup took 19 s. It was stored by a `metadata restore` that was patched not to mark the files as restored, and its 200 data servers
did not exist. An unpatched restore of that size was not run: it indexes and lists every file for every server.

## What showed only at full size

| Symptom | Cause | Change |
| --- | --- | --- |
| Half a core after a failover, already with a million files | Every data server lists 1,024 files per heartbeat at once | The metadata server sets the page size: 6% of a core for 156 s |
| 84% of that time in lookups | `std::map` with 10 million large nodes | A B-tree of pointers; its gain was not measured by itself |
| One callback for a page of every server, when all start together | Found by reading the code | Pages take turns: at most 12.5 ms |

The start of one data server has a callback of 136 ms. The probable cause is the scripted server, which sends all its 100,000 reports in
one heartbeat where a real one sends at most 16,384; that was not checked. Starting all 200 servers takes 94 s of CPU time.

## Small replicas on real servers

20,000 files of 4 KiB on 8 servers and tmpfs, in seconds, alternating. The new build also has the segment store, so the gains are not
those of these changes alone.

| | Before | After | Change |
| --- | --- | --- | --- |
| `fsck` | 26.4, 20.1, 23.8 | 2.7, 1.7, 1.2 | Requests in batches of 256 files |
| Drain of 5,000 replicas | 8.5, 8.4, 8.7 | 5.1, 3.9, 1.9 | A small copy counts as a sixteenth of a large one |
| Rebalance of as many | 16.1, 16.4, 17.9 | 8.6, 9.1, 6.3 | The same; the plan reads only the files of the fullest servers |
