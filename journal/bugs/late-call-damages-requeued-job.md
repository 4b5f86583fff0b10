# A machine that returned damaged the checkpoint of the requeued job

An independent tester, a model, found it. A rank's machine was cut off, the job was requeued, and the network returned. The rank's blocked `rename` installed the new job's half-written file over the last good
checkpoint. A blocked `pwrite` changed a checkpoint that had been verified. Every call succeeded.

The mount repeated its waiting calls under a new lease, and a descriptor without lost writes continued. Such calls now [fail after another client's change](../late-calls.md).

Tests: `RandomLateCallScenario`, `LateCallScenario`, `test_late_calls.py`.

Still open: a silent client that was not evicted makes its blocked write, and a call that waits for a directory's lock in the kernel throughout the partition counts as new. See [what remains](../late-calls.md#what-remains).

Expected to fail, for what is still open: `test_unlink_behind_a_directory_lock_spares_the_requeued_job`. The call must get the lock after the mount has renewed its lease, so the test queues 50 other calls before it.
