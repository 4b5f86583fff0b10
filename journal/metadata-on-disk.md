# Metadata on disk

## Problem

Every server held all metadata in memory, at 835 bytes per file, and etcd held a snapshot of all of it. That ended at 12 million files in 10 GiB, and a
server needed a minute to start. About 200 places in the services look up inodes synchronously, and a logic thread that stops for a second loses its leader lease.

## When changes reach the disk

| Option | Verdict |
| --- | --- |
| A write batch per journal entry, and an overlay of the leader's records that are not stored yet | The totals (usage, replica counts, rings) and all clients and layouts would each need incremental keys. Every mutation would get a second implementation. |
| Checkpoints of the changed objects, in place of snapshots (chosen) | The journal could already capture a state that is ahead of the log, and save it once that entry is stored. A deposed leader reopens its checkpoint. The mutations are unchanged: any non-const access marks an object. |

Each checkpoint stores the resident state again, in the snapshot's format, so a new field of a layout or a file needs no further code. The price is that the
trash and lost+found are resident too. The capture forks, as for snapshots, because 32 MiB of journal change up to 200,000 inodes. The leader waits for an idle
heartbeat, or for twice the interval.

## Reads

| Option | Verdict |
| --- | --- |
| Make every lookup a coroutine | It would add suspension points to handlers that rely on having none |
| Load declared inodes first, and treat a miss as a bug | A forgotten declaration crashes the server, or reports a file as deleted, which deletes its replicas |
| A miss reads synchronously, and a probe precedes each handler and each step of a pass (chosen) | A forgotten prefetch costs time and shows in a gauge |

The background thread only fills RocksDB's block cache, and the logic thread repeats the read with `kBlockCacheTier`. Handing values over would need a version check
against checkpoints that finish meanwhile. The gauge found three forgotten lookups: the `File` of a directory, the inode of a moved file, and names during a replay.

The per-server sets of file ids looked small, but with 200 servers each bitmap word holds one file: an estimated 7 GB for 200 million. They and the directories' usage are on disk too.

## Durability

| Option | Verdict |
| --- | --- |
| Trim etcd once this server has a checkpoint | One disk would hold the only copy |
| Trim once two servers have one, always | A cluster with one metadata server could never trim, and a small cluster would depend on disks for no gain |
| Two disks, or else an image in etcd; always an image below 32 MiB (chosen) | Every cluster that could exist before keeps its three copies in etcd unless two disks have taken over |

etcd keeps what any known server lacks until it is a quarter full. So a restart needs no copy, and a copy that takes minutes is not overtaken by a trim.
There is no last resort of trimming on one copy: creates fail first, and the health says why.

`data_dir` has no default. The released configuration names no directory for a metadata server, its machine may have none on an SSD, and the move cannot be undone.

A marker in place of the snapshot reuses the store's trimming. It carries the settings, because `finish-restore` reads them while no server may run.
A server refuses a journal that lacks the entry of its checkpoint. Following an empty etcd, as it did before, would erase what may be the only copy.

## Measurements

`leasefs_fill_metadata` added empty files with names of 20 bytes, 100 to a directory. Files with data have two more keys each. The page cache held everything, so no figure
includes a cold disk.

| | 15 million files, 32 cores | 50 million, on tmpfs, at a load average above 100 |
| --- | --- | --- |
| Disk, MiB | 903 to 1,256 | 2,842 |
| Load time per 5 million files, s | 47, 49, 51 | |
| From the start to the loaded state, s | 2.5 to 2.9, with etcd's start | 3.6 with etcd's start; 0.05 and 1.1 without |
| `bench failover --clients 32 --layouts 1000`, s | No result | 1.08, 1.03, 1.03 |
| Copy to an empty server, s | 52, two at once | 148 |
| Peak resident size, with a cache that was far from full, MiB | 298 to 512 | 93, 155 |

At 15 million files, on a host with other load, `bench metadata` exceeded a timeout of 22 s in all three runs, and its killed clients probably delayed the later benchmarks. The
one checkpoint that ran before it stalled for 0.87 s. At 50 million, one run with 512 clients gave 8,700 creates and 36,000 `stat` calls per second on the loaded machine.
So flat costs of requests are not shown yet.

An empty cluster with 16 data servers on an idle machine with 32 cores, alternating, before the probe got its path for plain names:

| | In memory | On disk |
| --- | --- | --- |
| Checkpoint of 4,000 clients and 64 MB, first repeat, s | 0.63, 0.67, 0.68 | 0.67, 0.67, 0.65 |
| Its second repeat, s | 0.64, 0.75, 0.73 | 0.68, 0.84, 0.82 |
| Thousands of creates per second, 2,048 clients | 22.7, 21.0, 20.3 | 17.9, 18.3, 17.3 |
| Thousands of `stat` calls per second | 214, 183, 152 | 116, 131, 123 |
| Thousands of files of 1 KiB per second, 1,024 clients | 9.2, 6.5, 4.7 | 6.0, 5.8, 5.9 |

The cause of the slower second repeat is unknown.

## Open

- The trash and lost+found are resident, and nothing bounds them once the limit of etcd is lifted.
- Unprefetched reads remain: the listings and trash pages that a mount reads through attributes, the rename of a directory, and inodes with more than 16 directories.
- A listing skips RocksDB's deletions on the logic thread until they are compacted.
- After a failover, the data servers' listings are compared at 16,000 files per second: 7 hours for 400 million replicas.
- `cluster up` and the packaged configuration still default to memory, and so do most system tests. `LEASEFS_TEST_METADATA_DISKS=1` runs them on disk.

## What several active servers would need

One logic thread creates about 20,000 files per second, each with an OPEN and a close and two records. Beyond a few times that, the namespace must be
partitioned by subtree, each partition with its own journal, term, clock and fences. Renames and links across partitions need a two-phase commit, or `EXDEV`.
Data servers would hold a lease from each partition, and the space ledger and the user and group quotas would be shared out as grants. The keys here already split by directory and id.
