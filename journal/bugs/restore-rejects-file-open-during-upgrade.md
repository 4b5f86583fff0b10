# A restore set aside every replica of a file that was open before an upgrade

**Found by** an independent tester, a model. The previous release had restored the cluster. A restored file was open during its last snapshot, and got
its first commit afterwards. After the upgrade and another restore, both replicas were renamed to `diverged-*`.

**Cause.** Format version 2 stores only that a file is restored. The migration took the snapshot's id counter for the first id after that restore, so
the open layout seemed to belong to the lost history. The id below the counter, which history records use, could also be that of a live layout.

**Fix.** The boundary is the restore number times 2^40. Every earlier id is lower and every later one is higher.

**Cost.** None.

**Test.** `test_restore_keeps_a_file_that_was_open_in_a_snapshot_of_the_previous_release` in `tests/cluster/test_operator_procedures.py`.
