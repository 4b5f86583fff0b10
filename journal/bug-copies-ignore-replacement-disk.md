# Copies stay on a full disk after the failed one is replaced (open)

- **Found by** an independent tester, a model. Commit 4a339d2 has it too.
- **How it shows.** Two servers; one has two equal disks that are two thirds full. One disk fails, and is replaced as in docs/disks.md. The new disk stays empty, the other is
  `full`, and stripes stay degraded. A restart of the server repaired 3 of 16, and a rebalance none. With a third server that has room, the replicas move there.
- **Cause.** `DiskRouter::find_or_add_replica()` assigns each lost replica to a remaining disk at once, even if it does not fit, and never selects a disk for it again.
- **Test.** `test_replacement_of_a_failed_disk_restores_redundancy`.
