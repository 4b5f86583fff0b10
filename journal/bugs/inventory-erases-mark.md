# An inventory erased the mark of a mount that had outlived a restore

**Found by** an independent tester, a model. A paused mount reported its lost write before the file's mirrors had reported. Afterwards the
file had zeros there, and no mark.

**Cause.** Each adopted replica recomputed the lost ranges from those of the backup.

**Fix.** Until the fork, a restored file also keeps its lost ranges as of the last report. Only a later truncate clips them.

**Cost.** Ranges that an inventory had added before the report remain lost too. Reads fail only in their holes.

**Test.** `test_inventory_keeps_the_mark_of_a_mount` in `tests/cluster/test_restore_evidence.py`.
