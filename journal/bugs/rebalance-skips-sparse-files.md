# A rebalance left overwritten sparse files in place

**Found by** an independent tester, a model. A regression by 9ecae85. A new server got 1 of 24 replicas, and one rebalance did not end.

**Cause.** The same `used_bytes` limited a server's load and the size of each of its replicas, so no move seemed to improve the balance.
Also, a moved replica's estimate could raise its target's load by more than the planned size, so that the next plan reverted the move.

**Fix.** A sparse replica counts with its proportional share of a mirror's usage. That can be too low, so only the first three plans of a rebalance
use it. A target is judged by the load that the next plan will see.

**Cost.** Those three plans can contain needless moves. A file whose overwrites add up to its size counts as dense and is not scaled (from reading).

**Test.** `test_rebalance_moves_overwritten_sparse_files` in `tests/cluster/test_move_estimates.py`.
