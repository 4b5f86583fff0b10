# A drain copied from an emptied mirror, and deleted the only uncommitted batches

- **Found by** an independent tester, a model. One mirror of open files returned with an empty disk, `status` showed no degraded stripe, and
  the other mirror was drained. `close` gave `EIO`.
- **Cause.** Only a version reveals a gap, and uncommitted batches have none. The emptied replica stayed in sync, and the drain's target took
  it for a complete source. An old disk, or the loss of one of several, does the same.
- **Fix.** Before the listing of a new incarnation, its replicas of written files become syncing, so they copy their peers' batches first.
  The last replica in sync of a stripe stays so, unless its disk is empty.
- **Rejected.** Copying from every peer that is up: one with a failing disk would block its own replacement.
- **Cost.** After a restart, commits wait for one copy round.
- **What remains.** So that a restart stays short, this covers about 15,000 written files of 8 stripes, or 80 of 512, and eight times as many
  for an empty disk. The first version had no such limit on the quadratic cost of wide files; `WideFilesTest` showed that.
- **Test.** `RestartedMirrorScenario`, with an empty and with an old disk.
