# The drain of a sparse file gave writers ENOSPC

**Found by** an independent tester, a model. A regression by 34b863e. While an often overwritten sparse file moved to a server with two disks,
`df` fell from 167 to 3 MiB and other files got `ENOSPC`.

**Cause.** `copy_bytes` was the estimate from the file's size, which counts overwrites as data. The target reserves it until the copy ends.

**Fix.** The reported usage of the stripe's servers limits it, as in the planner (`get_replica_size_limit`).

**Cost.** None. The estimate can still be too high if those servers store much other data (from reading).

**Test.** `test_drain_of_a_sparse_file_leaves_space_for_writers` in `tests/cluster/test_move_estimates.py`.
