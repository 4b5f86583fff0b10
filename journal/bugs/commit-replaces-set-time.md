# The commit of an earlier write replaced a set modification time

**Found by** an independent tester, a model. One machine wrote, another called `utimensat`, and the first closed the file. `rsync` then copied it again.

**Cause.** A commit sets the time, and a change of the times did not wait for other clients' writes.

**Fix.** A request with an explicit modification time first flushes the writers of other clients. `touch` without a time does not.
The first version evicted a paused writer. The request now gives up on it after one lease, so its later commit still replaces the time.

**Cost.** A callback to each such writer, and a lease if one is dead.

**Test.** `test_modification_time_outlasts_the_commit_of_an_earlier_write` and `test_setting_a_modification_time_evicts_nobody`.
