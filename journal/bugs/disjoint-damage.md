# Different damage on each mirror lost the whole stripe

**Found by** an independent tester, a model. One byte was corrupt in a descriptor on each mirror, for different batches. Each
fetched its missing batch from the other, and the file stayed unreadable.

**Cause.** Recovery dropped a commit record whose batch was missing, the metadata server had trimmed it, and the next
manifest superseded the stored one.

**Fix.** Recovery returns such blocked records. The replica applies them when the batches arrive, and appends them again
before each manifest. Those above the stripe's version are dropped, because a restored metadata server assigns their versions
anew.

**Rejected.** Writing no manifest while a record is blocked: the repair of a chunk and the copy of an intermediate version
both need one.

A rebuilt or compacted replica had the same gap: only its manifest described its bytes. Each such log entry now lists its own
extents, and a copy reuses them. Background maintenance writes no manifest over them while the replica is behind.

**Cost.** A few bytes for each copied extent.

**Remains.** Bytes are identified by their descriptor or index. If all of those are destroyed on one mirror, the bytes there cannot
repair the other.

**Tests.** `MirrorsWithDifferentCorruptDescriptorsRecoverTheCommit` and
`CopiedReplicaWithACorruptManifestSuppliesTheChunkThatItsMirrorLacks` in `tests/unit/data/damage_test.cpp`.
