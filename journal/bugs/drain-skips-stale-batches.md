# A drain after a wrong backup dropped a new file

**Found by** an independent tester, a model. The data servers had crashed before they saved the file's first records. After the restore of an older backup, two drains
copied nothing, and the right backup found a stripe missing.

**Cause.** A stripe of version 0 counted as empty unless its file had a writer.

**Fix.** A restore stores the stripes with uncommitted batches. They count as used until their abort record. The file's flag alone would have made
its empty stripes wait for sources too.

**Cost.** A new field in the metadata.

**Tests.** `test_drain_after_a_wrong_backup_copies_a_stripe_without_records`.
