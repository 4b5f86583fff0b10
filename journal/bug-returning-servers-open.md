# An old disk of the last mirror, and a snapshot of a running server, are trusted (open)

**Found by** an independent tester, a model. Both are older than the fixes that they pass. No fix was tried.

| How it shows | Cause | Expected failure in `tests/cluster/test_interrupted_outages.py` |
| --- | --- | --- |
| Both mirrors stop in turn, and the last returns first with an old disk. `status` shows no degraded stripe, and `close` gives `EIO`. | The last replica in sync stays so at its restart, so [no outage is recorded](bug-emptied-mirror-replaces-absent-one.md). | `test_last_mirror_with_an_old_disk_does_not_replace_an_absent_one` |
| A copy of a running server's directory takes its name during a failover. | It has the [boot id of the last registration](bug-resumed-server-skips-listing.md). | `test_snapshot_of_a_running_server_does_not_take_its_name` |
