# After a restore, a replica that failed to load counted as empty

**Found by** an independent tester, a model, as a lead from reading the code. With both replicas unreadable for a moment during the
inventory, a file that had grown after the backup kept the backup's size.

**Cause.** The inventory reported such a replica with version 0. Its true version came with a later heartbeat, and was adopted
without its size and without a test of which history it belonged to.

**Fix.** The inventory ends only when every replica has loaded. The server logs the files, and repeats the loads.

**Rejected.** Setting the replica aside: a transient error would then cost the newest data.

**Cost.** One unreadable log keeps its server down after a restore, until the operator repairs the disk or moves the log away.

**Tests.** `test_inventory_waits_for_replicas_that_cannot_be_loaded` in `tests/cluster/test_restore.py`.
