# A rebalance never ends if the emptiest server takes no replica (open)

**Found by** an independent tester, a model. Another program uses that server's file system, or each of its disks is smaller than a replica.
Replicas keep moving between the other servers, and `--wait` names no obstacle. 24c85e6 and 8280f62 fail too.

**Cause** (from reading). `Rebalancer::Balance` uses only capacities. `FilePlanner::find_target` replaces the refused target by any other,
which counts as progress.

**No fix was tried.**

**Test.** `test_rebalance_ends_if_the_emptiest_server_takes_no_replica` in `tests/cluster/test_move_estimates.py`, an expected failure.
