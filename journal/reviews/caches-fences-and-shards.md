# Recorded histories of cache leases, stripe fences and shards

Two models that wrote none of the code recorded calls on real processes with their own checkers. Each checker rejected a corrupted record.

## Commit 03c26e86

| Test | Operations | Faults | Result |
| --- | --- | --- | --- |
| Four mounts with warm caches and a trusted clock observe one mount's changes | 2,371 changes, 710,694 observations | 42 pauses of mounts; 11 kills and 13 pauses of the metadata server | No stale answer |
| 18 ranks on three mounts write interleaved records with staggered `fsync` calls | 21,740 commits, 67,734 records | 42 kills and 14 pauses of data servers, 16 drains, 29 kills of the metadata server, 27 of mounts | No lost record |
| Descriptors from deferred opens, while another mount removes or rewrites their files | 336 reads | 20 pauses of the mount, 4 failovers | **One mount exited** |

The mount had been stopped for 7 s, shortly after a failover. It logged nothing, and its exit status was not recorded, so a kill from outside is possible.
The same script then ran 76 more pauses, on that commit and on db29e58c, without an exit.

## Erasure coding with 4+2

This ran on 03c26e86 with the larger fragments and the delegated decoding. Three mounts made 74,528 unaligned writes, 64,424 checked reads, 1,177 appends and 729 truncates.
62 pairs of data servers failed, of which 14 returned with old or empty disks. The metadata server was killed 12 times, and all servers 6 times. No call failed, and no read was wrong or stale.
With three or more shards old, empty or down, reads were correct, gave `EIO` or waited.

| Observation, also with mirrors | Figure |
| --- | --- |
| Appends wait after a server returns with an empty disk | 9.8 s, against 3 s with an intact disk; 42 s after consecutive faults |
| The space of overwritten bytes returns late | A file of 27 MiB used 425 MiB, and 55 MiB after 12 s without writes |

Not tested: power loss, partitions, corrupted bytes, other schemes, the library, and competing writers of the same bytes.

## Migrations, at commit f508c38a

A third model compared about 415 migrations with a local copy, during writes, appends, truncates and `fsync` calls, with a reader on a second mount. 187 of them alternated between 2+2, 3+2 and mirrors,
with two kills each of a data server and of the metadata server. It also used migrated files with mappings, links, the trash, quotas, drains, empty disks and restores, and killed `migrate` five times. Nothing was lost or wrong.
Not tested: a failover to a standby, `--wait`, `-r`, other users than root, and locks.

In two tries, a second `metadata restore --force` chose the number of the first, so the data servers exited and asked for `--number 2`. The likely cause is a failed read of etcd, which
`choose_restore_number` takes for missing metadata. A try on a cluster without migrations did not show it.

## What became of the findings

| Finding | Outcome |
| --- | --- |
| The mount's exit | The cause stays unknown, but no path is silent any more. SIGHUP, SIGINT, SIGTERM and an unmount logged nothing, and a stopped daemon acts on them only when it resumes. The kernel itself sends SIGHUP to a process group that becomes orphaned while a member is stopped, which a test script can cause. No timer ends the daemon, and the watchdog does not take a stop for a crash. |
| The number of the second restore | Not reproduced in three tries with migrations. A damaged journal entry did cause it; the number now comes from the snapshot then. After etcd has been emptied, only the disks know of the first restore, and they refuse its number as designed. |
| Appends after an empty disk | Specified: it is the [fence of a replaced server](../bugs/fence-misses-replaced-server.md) (`AppendWaitsAtMostALeaseAfterAServerReturnsEmpty`). |
| `add_open_file` lists a writer by file id, and data servers look it up by storage id | No bug. Only files with stripes from before format 6 are listed so, and a migration replaces those stripes. |
