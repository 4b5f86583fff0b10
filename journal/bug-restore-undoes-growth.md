# A restore undoes a truncate that raised the size (open)

**Found by** an independent tester, a model. After the backup, a file of 4 MiB was truncated to 0, extended to 4 MiB, and written in its
first MiB. After the restore it had 1 MiB, without a mark. The previous release kept at least the backup's size, which is right here
and wrong for every file that has shrunk. No written byte is lost, only the hole at the end.

**Cause.** Only a truncate that lowers the size leaves a record on the replicas. The restored size is that of the last such record, or
the end of the data.

**Considered, not built.**

| Option | Obstacle |
| --- | --- |
| A truncate record for growth too | It also discards uncommitted batches of earlier epochs, and growth does not recall the other writers |
| A new kind of record | Data servers of earlier releases cannot apply it during a rolling upgrade. A file without data has no replica to hold it |
| Marking each file that ends below its size in the backup | That is every file that was rewritten with less data |

A new kind of record, sent only once every data server has the release, should work.

**Tests.** `test_size_that_a_truncate_has_raised_survives_a_restore` in `tests/cluster/test_restore.py`, expected to fail.
