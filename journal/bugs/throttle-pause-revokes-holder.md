# A recall revoked a client that its own throttle had paused

- **Found by** an independent tester, a model, in the fix of [bug-slow-uplink-livelock.md](slow-uplink-livelock.md). `close` gave `EIO`.
- **Cause.** A pause lasts up to 56 s, and counted as a stalled commit.
- **Fix.** A callback ends the pause. A later pause, or a congested payload that advances, counts as progress.
- **Cost.** The requester waits for as long as the holder's uplink needs.
- **Test.** `test_recall_does_not_revoke_clients_that_pause_after_congestion` in `tests/cluster/test_slow_paths.py`.
