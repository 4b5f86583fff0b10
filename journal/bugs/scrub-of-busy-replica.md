# A scrub skipped the descriptors of a busy replica

**Found by** an independent tester, a model. A descriptor was corrupt while a drain read the replica. The scrub succeeded,
and the next restart lost the replica.

**Cause.** Only a reload checked descriptors and the manifest, and a replica in use cannot be unloaded.

**Fix.** `verify_log` reads the header, the descriptors after the manifest's replay position and the manifest, beside running
writes. Damage is repaired from memory: a new segment, a manifest and the header. The scrub no longer reloads.

**Cost.** A manifest of the replica waits for the check.

**Tests.** `ScrubRepairsTheDescriptorOfAReplicaThatIsBeingCopied` in `tests/unit/data/damage_test.cpp`.
