# The replica log and its index

## Problem

A restart must not read the stored bytes, a crash can keep any subset of the unsynced blocks, and a
flipped bit anywhere must never turn into zeros or old data. The machine gives about 10,000
`fdatasync` calls per second to 200 servers, so every extra sync per replica counts.

## Where the index lives

| Option | Syncs per save | Drawback |
| --- | --- | --- |
| A sidecar file, replaced by rename | 2 (file, directory) | Two files must agree after compaction, deletion and a restored disk. |
| A trailer at the end of an idle log | 1 | After a crash in a preallocated log the end is unknown, so the scan starts at the beginning. |
| A snapshot entry in the log, and a pointer in block 0 | 1 | Old snapshots are garbage. |

Chosen: the third; the first two were reasoned about, not built. The pointer needs no sync, because a
stale or corrupt one only lengthens the scan. A snapshot is written only when the replay that it saves
is at least half its size, which bounds the garbage. With 200 commits in the log, loading a sealed
replica takes at most 6 disk operations (`RecoveryTimeDoesNotGrowWithEntriesBeforeSnapshot`).

## Torn tail or corruption

Each group stores how far the log was durable when it was formed. Damage before the highest such
position is corruption; damage after it is a torn tail. Only the tail's payloads are read.

- First idea: stop at the first invalid group, as most logs do. One flipped bit would then destroy all
  later data of the replica before a replacement exists. Recovery now skips to the next group, and
  later batches stay available as uncommitted, so the repair fetches only the lost group.
- Second idea: keep intact groups beyond a torn one, since batches are independent. Wrong: a later
  append would vouch for the torn group's position, and the next recovery would accept its payload
  unverified. The tail is cut off and synced before the first append.
- A flipped bit in the last group of an unsealed log looks like a torn tail. That is safe: the
  incarnation changes, so the batch is confirmed again, or the version is short and the replica copies.

## A failed sync

The writer cuts the log back to its durable size instead of reloading it, because a reload would read
pages that the failed sync marked clean. The store stays in memory and readable, which matters when it
is the last copy.

If the process is killed between the failed sync and the truncation, recovery reads blocks that only
the page cache has, and a later power loss corrupts an acknowledged batch. At first this gap was
accepted, for fear of rewriting acknowledged blocks after every crash. That was wrong: a torn rewrite of
identical bytes changes nothing. Recovery now rewrites the groups that no later group proves durable,
which it reads anyway. Dropping the page cache with `posix_fadvise` was rejected because it is advisory.

## Checksums in memory

Chunk checksums (0.1% of the data) stay in memory while a replica is loaded. Reading them from the
group descriptors would double the disk reads of a strided file, where a 1 MiB unit comes from 22
batches. At 20 GB per server they take 20 MB.

## Building the index

With 64-byte strided records, a profile of the data servers put 45% of their time into B-tree inserts at
the first read. Batches of different ranks interleave, so each insert missed the cache. Ranks alone
decide overlaps, so the extents of consecutive commits can be sorted by offset first. Two million
extents, CPU nanoseconds per extent, three alternating runs on a heavily loaded machine:

| Interleaved writers | Batch by batch | Sorted |
| --- | --- | --- |
| 1 | 176, 161, 141 | 173, 166, 166 |
| 32 | 608, 586, 630 | 223, 223, 227 |
| 4,000 | 1,369, 1,826, 1,595 | 401, 423, 277 |

The tree's nodes also end up fuller: 56 instead of 70 bytes per extent.

## Checking the tests

Six deliberate defects: no sync before the acknowledgement, no wait for the directory sync, no
truncation of the torn tail, no sync in recovery, no verification of the tail's payloads, no drain at a
copy's source. The tests caught five. The directory sync usually wins its race with the first write, so
it got its own test over 100 seeds, which catches it.

## A compaction that lost a batch

Compaction first decided that a replica was unchanged by comparing the log's size. The size includes
groups that are still being written, but the state gains a batch only once it is durable. A WRITE in
flight at the start of a compaction was therefore in the size and not in the image, and the new log
lacked it; both mirrors compact at the same moment, so committed data was lost. The cluster simulator
found it in 4 of 8,000 seeds; the unit tests had interrupted compactions only with crashes. The store
now counts changes of its state, which is the thing that the image copies, and
`CompactionKeepsBatchThatArrivesAtAnyInstant` sweeps a write across the whole maintenance.

## Preallocation

The first version doubled every log. A server with 512 MiB of replicas then occupied 634 to 930 MiB until
its logs went idle, and the disk reports that excess as used, so a checkpoint that fits could get
`kNoSpace`. Beyond 16 MiB a log now grows by a quarter. The effect on throughput was not measured.
