# A restore combined later bytes with the backup's set-user-ID bit, or dropped its mark

**Found by** an independent tester, a model, as two leads from reading the code.

**Cause.** The commit that cleared the bit was in the lost history, so any writer's bytes could run with the owner's rights. And a
truncate by an earlier release stores no size, which counted as 0 and removed every lost range.

**Fix.** Adopting a newer replica clears the set-ID bits. A truncate of unknown size clips the lost ranges to the restored size.

**Cost.** A program that root rewrote after the backup needs its `chmod` again. An incomplete file that an earlier release truncated
and rewrote after the backup keeps its lost ranges, which fail only where there are holes.

**Tests.** `AdoptedReplicaClearsSetIdBitsAndKeepsLostRanges` in `tests/unit/metadata/state/snapshot_test.cpp`.
