# A restore's mark ended at the size in the backup

**Found by** an independent tester, a model. The backup was taken between a mount's abort and its mark, and another writer then extended the
file. The lost bytes gave `EIO` before the restore, and zeros after it.

**Cause.** The mark for an unreported loss covered only the size in the backup, and the inventory ignores an abort from before the backup.

**Fix.** `Restoration.has_unreported_loss` extends the mark to the size that the replicas show. A truncate after the backup still limits it.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_mark_covers_a_file_that_grew_after_the_backup`.
