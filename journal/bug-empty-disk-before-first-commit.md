# An empty disk counted as a mirror of uncommitted writes

**Found by** an independent tester, a model, as a lead from reading the code. A mirror restarted with an empty disk before the stripe's
first commit, and `degraded_stripe_count` stayed 0. Replacing the other disk then made `close` fail. The target of a drain could
likewise take that mirror for a complete source, after which the only holder was deleted.

**Cause.** A replica proves that it is complete by its version, and uncommitted batches have none.

**Fix.** When a server registers that may have lost a disk, its replicas at version 0 must sync if heartbeats have shown batches for their
stripes. The target of a move copies the batches of every mirror that is up, which also covers an old disk and a corrupt batch.

**Rejected.** Syncing every unwritten stripe of every open file, of which there can be a hundred million. Asking every mirror in a
repair too: the replica that is being replaced may hang.

**Cost.** Two metadata records for each such replica. A move of a file with writers waits for a mirror that is up but does not answer.

**Remains.** The metadata server forgets the sizes in a failover, until the next write to the stripe. An old disk goes unnoticed by
`status` until the commit, which copies the missing batches or fails.

**Tests.** `DisksCanBeReplacedInTurnBeforeTheFirstCommit` in `tests/simulation/scenarios/mirror_restart_test.cpp`;
`MoveOfAFileWithWritersCopiesTheBatchesOfEveryMirror` in `tests/unit/data/copy/copy_test.cpp`.
