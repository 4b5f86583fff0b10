# Copying a replica

## Problem

The design called repair a set union of batches and records. That stops working once the metadata
server has trimmed the records, or either side has compacted its batches away.

## Options

| Option | Why not |
| --- | --- |
| Ship the log file | Copies garbage, cannot merge with the writes that the new replica takes meanwhile, and a short outage costs a full copy. |
| Stateless READs by offset | Under continuous overwrites no two reads see one version, so the copy never ends. |
| A session that pins the source's index and open log | Chosen. |

None of the rejected ones was built. A byte's value is identified by its offset, stamp and layout on
every replica, so the target subtracts what it has from the source's extent list. In
`OldDiskIsDetectedAndCopiesOnlyWhatItLacks` an old copy of a 4 MiB replica fetches 5,000 bytes. Fetched
data is inert until one snapshot entry makes it visible, so a crash needs no cleanup; the price is that
a restarted target fetches it again. Compaction is the same code with the local log as the source.

## Details that mattered

- Uncommitted batches go first. A batch that commits between two sessions is then in one or the other.
- A source drains the writes of the old epoch before it lists its batches. Otherwise a client could
  free a batch that the old replicas acknowledged after the listing.
- All peers are asked at once. Asking in turn puts a hung peer's timeout into the checkpoint's stall,
  and a server with a stalled disk still answers from memory, so it refuses to be a source.
- Corruption is tracked per 4 KiB chunk, not per batch, so that two replicas with different bad chunks
  in one batch repair each other.
- A corrupt uncommitted batch is hidden, not dropped: a transient read error on the last copy would
  otherwise become a loss.
- The request names the intended server. A local cluster reuses ports, and another server's "I have no
  such replica" would count towards `kDataLost`.
