# A restore dropped the late mark of an evicted mount

**Found by** an independent tester, a model. A mount with an unsent tail was evicted, another client rewrote the head, the backup was taken,
and the mount reported its loss. After a restore the file had no mark, and could replace another.

**Cause.** An outstanding report appended no abort record, because the eviction had done so. That record preceded the backup.

**Fix.** Such a report appends an abort record with a new id too, if it changes the lost ranges.

**Cost.** One record on each stripe.

**Test.** `test_restore_keeps_the_late_mark_of_an_evicted_mount` in `tests/cluster/test_restore_lost_evidence.py`.
