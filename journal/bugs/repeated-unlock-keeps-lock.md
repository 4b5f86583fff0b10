# A repeated unlock succeeded and kept the lock

**Found by** an independent tester, a model. `flock(LOCK_UN)` timed out in an outage of the metadata servers. Its repetition
returned success, and other machines still got `EAGAIN`.

**Cause.** The mount cleared the handle's lock type before the unlock, and sends nothing for a handle without one.

**Fix.** The type stays after a timeout.

**Test.** `test_repeated_unlock_releases_the_lock` in `tests/applications/test_lock_release.py`.
