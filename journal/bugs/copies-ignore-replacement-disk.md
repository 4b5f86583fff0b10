# Copies stay on a full disk after the failed one is replaced

- **Found by** an independent tester, a model. Commit 4a339d2 has it too.
- **How it shows.** Two servers; one has two equal disks that are two thirds full. One disk fails, and is replaced as in docs/reference/disks.md. The new disk stays empty, the other is
  `full`, and stripes stay degraded. A restart of the server repaired 3 of 16, and a rebalance none. With a third server that has room, the replicas move there.
- **Cause.** `DiskRouter::find_or_add_replica()` assigns each lost replica to a remaining disk at once, even if it does not fit, and never selects a disk for it again.
- **Fix.** A blocked copy requests an update after each round. On that update, `DiskRouter::reassign_blocked_copy()` restarts the copy on a disk that fits all of it, if the
  remainder does not fit its own. The replica must have version 0, no batch and no pending append, and no task may hold it. The partial copy is only superseded: it is
  deleted after the new one is complete and verified.
- **Cost.** The bytes of the partial copy are transferred again, and occupy the full disk until then. The new copy is read once for the verification.
- **Not covered.** From the code, a copy still stays on the full disk if it has a version or an uncommitted batch, since that may be the only one, or if each disk with room has a
  superseded copy of it, as is possible after a restart during the second copy.
- **Test.** `test_replacement_of_a_failed_disk_restores_redundancy`; it fails without the fix for 14, 17 and 20 files. It then reads every file from that server alone.
