# A restart of all targets of a stalled merge blocked commits

**Found by** an independent tester, a model. The source had a closed port, and both targets restarted within 5 s. `close` gave `ETIMEDOUT`.

**Cause.** `update_targets` dropped a target that had a new incarnation or was retired, so there was no [rollback](merge-from-unreachable-mirror.md).

**Fix.** Such a target stays in the merge as *interrupted*. If no other target is up, the rollback uses the interrupted ones that are up, writable and durable at
the stripe's version, and did not start with an empty disk. They may lack uncommitted batches, so they are treated like a last replica in sync that has restarted:
their server gets `may_lack_batches`, and they resynchronize one at a time. The source stays unmerged, and CONFIRM still decides whether a commit has its batches.

**Cost.** One more copy round for each such target. No format changes: a retired target is stored with incarnation 0, which an earlier release drops.

**Limit.** If every target is lost, empty or behind, only the unreachable source has the data, and commits wait for it.

**Tests.** `test_restart_during_a_stalled_merge_blocks_no_commit`, also with retired targets, an old disk, an empty disk and a failover;
`RestartedTargetOfAStalledMergeSyncsAfterTheRollback`, `RollbackDoesNotMarkAnEmptyDiskAsInSync`.

## A late report undid the rollback

A target reports itself as incomplete until it learns of the rollback. If that report arrived afterwards, it marked the target as syncing for another 5 s, and that could
repeat. Only the unit test's fake server has shown it; a real one needs a report in flight during the rollback.

A rollback now advances the file's epoch, and a report of an earlier epoch no longer marks a replica of that stripe as syncing, unless the replica has failed. The replica
reports again after the update. The new epoch restarts the file's other copy rounds. A new term forgets that epoch, and then repeats the rollback if necessary.
The test is `ReportFromBeforeARollbackDoesNotUndoIt`.
