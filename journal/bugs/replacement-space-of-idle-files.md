# No room was kept to replace a server of a reopened or idle file

- **Found by** an independent tester, a model. A file was opened again to append to it, or was idle during a failover. Other files filled the
  cluster, one server failed, and `close` timed out.
- **Cause.** The ledger learned a replica's size only from the heartbeats in the second after a change.
- **Fix.** A file's first grant presumes its committed sizes. In a new term, data servers also report their loaded replicas with uncommitted batches.
- **A twin**, from the same tester: a drain or rebalance kept only 10% free and used that room up. Its reserve now includes it.
- **Cost.** A drain can wait until large written files are closed. Opening a large file for writing on a nearly full cluster can make writes to its servers fail with `ENOSPC` until it is closed.
- **What remains.** After a failover, the uncommitted bytes of a replica that was idle long enough to be unloaded are not counted.
- **Tests.** `SpaceTest.ReopenedFileKeepsRoomToReplaceServer` and `IdleFileKeepsRoomToReplaceServerAfterFailover`; `DrainLeavesRoomToReplaceServer`.
