# A restore changed the modification time of an unwritten file

**Found by** an independent tester, a model. After `accept-loss` or the crash of a writer without a commit, a restore gave the file a later
time than newer files.

**Cause.** Each replica that was ahead of the backup counted as written, even if it had only abort records.

**Fix.** A replica without a later commit, truncate, growth or possibly committed batch keeps the file's time.

**Limit.** Each further stripe adds 1 ns. A commit from before the backup counts as a later one if its layout, or an older one, was open at
the backup.

**Test.** `test_restore_keeps_the_modification_time_of_an_unwritten_file` in `tests/cluster/test_restore_lost_evidence.py`.
