# A drain deleted a source that it could not read

**Found by** an independent tester, a model. The only disk with a file gave `EIO` until it was remounted. `drain --wait`
succeeded after 32 s without having copied a byte, and the server deleted the intact replica at its next start.

**Cause.** A read error and a checksum mismatch were the same to the target. After 30 s it recorded the chunks as lost and
reported itself complete.

**Fix.** A source says whether a refusal is permanent, that is, free of I/O errors. A loss is accepted only with that
statement from every peer, and while neither they nor the target have a directory out of use. A source of an older version
makes no statement, so the target waits. `status` names a server that cannot read its replicas, which ends `drain --wait`.

**Rejected.** Accepting a single bad sector on an otherwise working disk, as [lost-data](../lost-data.md) did: no duration
separates a bad sector from a cable or controller fault.

**Cost.** While a chunk is unreadable on its last replica, the stripe stays degraded and takes no commit. The operator gives
the chunk up by replacing that disk, or by deleting the file.

**Tests.** `NewReplicaStaysIncompleteWhileASourceGivesReadErrors` in `tests/unit/data/damage_test.cpp`;
`test_drain_keeps_a_source_that_it_cannot_read` in `tests/cluster/test_disk_replacement.py`.
