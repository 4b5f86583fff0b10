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

**Cost.** None for intact logs.

**Remains.** Bytes are identified by their descriptor or index. If that is destroyed on one mirror, the bytes there cannot
repair the other.

**Tests.** `MirrorsWithDifferentCorruptDescriptorsRecoverTheCommit` in `tests/unit/data/damage_test.cpp`.
