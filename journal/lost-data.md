# Data that no replica has

## Problem

Two cases of damage on every mirror had effects beyond the damaged bytes:

- One chunk was corrupt at every source, so each copy failed. The rest of the stripe got no second copy,
  and a drain never ended. The usual way there is a dead disk plus one latent bad sector on its mirror.
- Recovery dropped the last commit on both mirrors as a torn tail. Both then answered "not ready" for
  ever, and a read ended with `ETIMEDOUT` after two minutes.

## A chunk that no source has

| Option | Verdict |
| --- | --- |
| Leave a hole | Rejected: it reads as zeros |
| Store zeros under a wrong checksum | Rejected: in the unproved tail of the log, recovery would cut the log there, with the acknowledged batches behind it |
| An extent with no payload (position 0) in the snapshot | Chosen: reads, scrub and repair already handle it, as one more corrupt chunk |

When the new replica may report itself complete matters more, because the metadata server then deletes
its sources.

| Rule | Verdict |
| --- | --- |
| At once | Rejected: a peer that is down may have the chunk |
| Once every peer has answered | Rejected: a transient read error at a draining source would lose the chunk |
| Once every peer has answered for 30 s | Chosen |

The first version lost data itself, in 1 of 20,000 simulator seeds. A returning replica reuses its own
bytes through one merged index, in which an uncommitted write hid the committed one. That used to cost a
needless fetch; now the fetch found a corrupt chunk and the good local bytes were dropped. Lost extents
are therefore matched against every local batch, and a source also offers its uncommitted batches.

A failed disk read used to mark all its chunks, up to 2 MiB, as corrupt. That was harmless while every
such chunk was fetched from a peer, but now it would be lost, so the read is repeated block by block.

## A version that no replica has

Keeping a tail group whose payload fails its checksum would limit the loss to the chunk. It was
rejected: the next append would prove the group durable, and after another restart CONFIRM would accept
a torn batch. Instead a replica that has asked every peer, and is still behind, answers `kCorrupt`. The
client fails only when all replicas do, so one outdated verdict cannot fail a read. This also covers
stripes whose disks were all replaced.

## A bad sector while a log is loaded

Any read error failed the load, even in file data that the scan had merely read ahead. One fault alone cost
nothing, since the mirror replaced the replica. But a dead disk plus one such sector on its mirror, or one on each
mirror at different positions, made the whole stripe unreadable, where a flipped bit costs at most a chunk.

Treating an unreadable block as corrupt was rejected. Recovery truncates a corrupt tail, and the next snapshot
forgets a skipped group, so a transient error would destroy data. The load now succeeds where nothing can be lost:

| Unreadable block | Load |
| --- | --- |
| Only read ahead | Repeats the read without it |
| The header | Takes the identity from the first group, and rewrites the header |
| In a snapshot | Replays without it, if the log is sealed and the replay reaches the sealed version |
| A needed descriptor, the unproved tail, the only snapshot of copied or compacted data | Fails as before, and leaves the log unchanged |

## A restored directory that was never synced

On separate machines, a data server's directory was restored from a copy, and the machine lost power 15 s later. The
identity file and 12 logs were then empty, so the writes acknowledged in between were left on one mirror. Recovery
had trusted sealed logs, which were only in the page cache.

The server now calls `syncfs` before it serves. Syncing each file would make the start grow with the number of logs,
and was not built. On a shared file system the start also waits for other writers' data; that cost was not measured.
