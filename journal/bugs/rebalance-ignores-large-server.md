# A rebalance hardly used a larger new server

**Found by** an independent tester, a model. With four servers of 128 MiB and a new one of 1 GiB, `rebalance --wait` succeeded with the old
ones at 56% and the new one at 9%. Files with one stripe moved as expected.

**Cause.** A target got at most an equal share of a file's replicas, whatever its capacity. New files already gave such a server more.

**Fix.** The limit is the larger of the equal share and the share that a new file would give the server if all were empty. A limit in proportion to
every capacity was rejected without a trial: one large server among many would slow down every wide file, which the placement of new files avoids.

The limit only permits moves. Each move must still lower the higher utilization of its two servers, so the moves end as before.

**Cost.** The large server carries more of the I/O of the moved files. Below 40% of the capacity (with two mirrors), a failure domain still gets equal shares.

**Test.** `test_rebalance_relieves_small_servers_after_a_large_one_is_added` in `tests/cluster/test_capacity_changes.py`, which also checks that a second rebalance moves nothing.
