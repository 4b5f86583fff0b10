# A restore undid a truncate that raised the size

**Found by** an independent tester, a model. After the backup, a file of 4 MiB was truncated to 0, extended to 4 MiB, and written in its
first MiB. After the restore it had 1 MiB, without a mark. The previous release kept at least the backup's size, which is right here
and wrong for every file that has shrunk.

**Cause.** Only a truncate that lowered the size left a record on the replicas.

**Fix.** A growth, also by `fallocate`, adds a truncate record with epoch 0 to each stripe with data. It discards nothing and refuses no
ticket, on data servers of earlier releases too. The restored size is at least that of each newest replica's last such record.

**Wrong guess.** That a truncate record discards uncommitted batches, so that growth would need a new kind. Only its epoch affects writers.

**Cost.** A growth costs the data servers as much as a commit to all stripes with data.

**Remains.** A file without any data has no replica that could keep its size.

**Tests.** `test_size_that_a_truncate_has_raised_survives_a_restore` in `tests/cluster/test_restore.py`.
