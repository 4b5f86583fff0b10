# A restore after an upgrade cut a file off

**Found by** an independent tester, a model. A restore by the previous release had raised a file's size from 1 to 4 MiB. After an
upgrade, an overwrite of its first bytes and another restore, it had 1 MiB again.

**Cause.** The size of the file's `Restoration` came from the snapshot of version 2. The record with which that version adopts a
replica's size did not update it, and the next inventory started from it.

**Fix.** Such a record sets that size too.

**Cost.** None.

**Tests.** `SizeThatFormatVersion2HasAdoptedSurvivesTheNextInventory` in `tests/unit/metadata/state/snapshot_test.cpp`.
