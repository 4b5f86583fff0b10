# A disk that is too small for a replica counts as its reserve

**Found by** an independent tester, a model. One file fills servers with disks of 28 and 92 MiB, and a server fails. `close` gives `ETIMEDOUT`,
and returned writes are lost. 24c85e6 and 8280f62 fail too.

**Cause.** `get_max_growth_bytes` required only that one replica fits the emptiest disk, but the server receives two. `DiskRouter::reserve_space`
assigned the second one to a disk that was too small for it, so the reserve did not limit the file either.

**Fix.** A file stops growing when the replicas that a server would receive no longer fit its disks together. `df` uses the same function, `compute_max_replica_bytes`.

**Cost.** Such a file gets `ENOSPC` earlier. Other files do not.

**Limit.** From the code, not reproduced: the check is for each file, so several open files can still count on the same disk.

**Test.** `test_file_that_fills_unequal_disks_survives_a_server_failure` in `tests/cluster/test_move_estimates.py`.
