# An empty disk counted as a mirror of uncommitted writes

**Found by** an independent tester, a model, as a lead from reading the code. A mirror restarted with an empty disk before the stripe's
first commit, and `degraded_stripe_count` stayed 0. Replacing the other disk then made `close` fail. The target of a drain could
likewise take that mirror for a complete source, after which the only holder was deleted. Another tester showed that on the real system.

**Cause.** A replica proves that it is complete by its version, and uncommitted batches have none.

**Fix.** Before the listing of a new incarnation, its replicas of written files become syncing, so they copy their peers' batches first.
That also covers an old disk and the loss of one of several. The last replica in sync of a stripe stays so, unless its disk is empty.
The target of a move copies the batches of every mirror that is up, which also covers a corrupt batch.

**Rejected.** Syncing only stripes for which heartbeats have shown batches: a failover forgets them. Asking every mirror in a
repair too: the replica that is being replaced may hang.

**Cost.** Two metadata records for each such replica, and after a restart commits wait for one copy round. A move of a file with writers
waits for a mirror that is up but does not answer.

**Limit.** So that a restart stays short, the listing covers about 15,000 written files of 8 stripes, or 80 of 512, and eight times as many
for an empty disk. A first version had no limit on the quadratic cost of wide files, which `WideFilesTest` showed.
The other files [sync afterwards](status-misses-batches-of-wide-files.md).

**Tests.** `RestartedMirrorScenario`, with an empty and with an old disk;
`DisksCanBeReplacedInTurnBeforeTheFirstCommit` in `tests/simulation/scenarios/mirror_restart_test.cpp`;
`MoveOfAFileWithWritersCopiesTheBatchesOfEveryMirror` in `tests/unit/data/copy/copy_test.cpp`.
