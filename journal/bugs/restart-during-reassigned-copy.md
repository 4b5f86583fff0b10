# After a restart, a reassigned copy can return to its full disk and stall

- **Found by** an independent tester, a model. A disk is replaced, and its server restarts while the copies run. Stripes stay degraded
  although the new disk has room, and `status` reports stalled copies. No data is lost. Before 5eb336f they stalled without a restart too.
- **Cause**, from the code and the disks' files. `superseded_keys` is only in memory, and both partial replicas have version 0. On equal ranks
  `DiskRouter::add_disk` prefers the disk that it adds last, which can be the full one. `reassign_blocked_copy` then skips the new disk, which has a replica
  with that key, and that superseded replica is removed only after the stalled copy completes.
- **Fix.** A disk with a superseded copy is a target too, and the copy continues there.
- **Tests.** `ReassignedCopyTest`, in the simulator, and `test_reassigned_copy_completes_after_a_restart`.
