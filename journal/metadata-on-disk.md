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

MEASUREMENTS

## What several active servers would need

One logic thread creates about 20,000 files per second, each with an OPEN and a close and two records. Beyond a few times that, the namespace must be
partitioned by subtree, each partition with its own journal, term, clock and fences. Renames and links across partitions need a two-phase commit, or `EXDEV`.
Data servers would hold a lease from each partition, and the space ledger and the user and group quotas would be shared out as grants. The keys here already split by directory and id.
