# A killed waiter left its lock to a shared descriptor

**Found by** an independent tester, a model. `timeout 1.2 flock 9` exited with 124, and the shell then held the lock.

**Cause.** The request kept waiting on the server after the kernel had its error, and the mount kept the grant.

**Fix.** The mount records the locks that it has reported, and restores that state after a request whose caller is gone. It leaves the grant if another request of the same owner is running.

**Cost.** Other machines can see the lock for one round trip.

**Test.** `test_killed_waiter_leaves_no_lock_on_a_shared_descriptor`.
