# The record of a growth misled the inventory after a restore

**Found by** an independent tester, a model. Both cases came with the fix of [bug-restore-undoes-growth.md](restore-undoes-growth.md), and were in no release.

| Case | Result | Cause |
| --- | --- | --- |
| A restore, a growth, and a second restore or a returning disk | Every current replica was set aside, and the file was unreadable | Layout ids and epochs tell a replica's history, and the record had neither. Its version looked like one of the lost history. |
| An incomplete file is truncated to 0, extended and written after the backup | It was incomplete again | The growth replaced the size of the last truncate, which limits the backup's lost ranges. |

**Fix.** A replica's summary keeps the last growth apart from the last truncate. The record's `batch_count` carries the upper half of the
file's epoch, which each restore raises.

**Not chosen.** The whole epoch in the record's epoch operand: data servers of earlier releases would refuse the older tickets of other writers.

**Tests.** `test_growth_after_a_restore_survives_later_restores` and `test_growth_does_not_hide_the_truncate_that_removed_lost_ranges` in
`tests/cluster/test_restore.py`.
