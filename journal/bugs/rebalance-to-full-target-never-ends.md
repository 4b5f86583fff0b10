# A rebalance never ends if the emptiest server takes no replica

**Found by** an independent tester, a model. Another program uses that server's file system, or each of its disks is smaller than a replica.
Replicas keep moving between the other servers, and `--wait` names no obstacle. 24c85e6 and 8280f62 fail too.

**Cause.** `Rebalancer::Balance` used only capacities. `FilePlanner::find_target` replaced the refused target by any other,
which counted as progress.

**Fix.** The plan skips a target whose move budget or emptiest disk is too small for the replica, and a move starts only to its planned target.

**Cost.** The rebalance evens out the other servers and succeeds; it does not name the server that took nothing.

**Tests.** `test_rebalance_ends_if_the_emptiest_server_takes_no_replica` and `test_rebalance_fills_a_new_server_beside_one_without_space`
in `tests/cluster/test_move_estimates.py`.
