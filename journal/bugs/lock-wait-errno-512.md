# A waiting `flock` returned errno 512

**Found by** an independent tester, a model, with SIGTERM to a mount.

**Cause.** The mount ended the wait with `EINTR`. For a lock request the kernel turns that into `ERESTARTSYS`, which only
the delivery of a signal replaces.

**Fix.** The wait fails with `EIO` if the mount is stopping.

**Test.** `test_wait_for_a_lock_fails_with_a_known_errno_when_the_mount_stops` in `tests/applications/test_lock_release.py`.
