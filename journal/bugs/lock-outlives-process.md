# A lock outlived its process after an outage

**Found by** an independent tester, a model. The holder exited while no metadata server answered for longer than
`operation_timeout`. The lease survived, and so did the lock, until the mount ended.

**Cause.** Each release was tried once, in the mount and in `leasefs_close`.

**Fix.** The client repeats an unlock that has timed out until it has an outcome or the lease ends. A new lock of the same
owner waits for that, so that the repetition cannot release it.

**Test.** `test_lock_of_a_process_that_exits_during_an_outage_ends` in `tests/applications/test_lock_release.py`.
