# A restore dropped the mark of a failed write-back

**Found by** an independent tester, a model. After the backup, a mapping's write-back failed at a quota. After a restore, `get` returned zeros.

**Cause.** A restore derives later marks from abort records, and this loss aborts no layout.

**Fix.** A report that changes the mark queues an abort record for a new id that no layout has, unless the metadata server has aborted the
reporter. The record has the file's [loss status](restore-marks-intact-file.md), so a rewrite or `accept-loss` withdraws it.

**Cost.** One record on each stripe for each burst of reports.

**Test.** `test_restore_keeps_the_mark_of_lost_stores` in `tests/cluster/test_restore_evidence.py`.
