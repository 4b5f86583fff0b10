# A drain fills one disk of its target, and `--wait` hangs

**Found by** an independent tester, a model. Replicas of 12 to 44 MiB move to a server with four disks of 64 MiB. One disk becomes full.
`status` names the obstacle, but `drain --wait` does not return. 24c85e6 and 8280f62 hang too.

**Cause.** `has_disk_space_for_moves` assumed that queued copies pack into few disks, and `select_disk` spreads them. So a copy started that fitted no disk.

**Fix.** A drain or rebalance starts a copy only if one disk fits it with its overhead, however the server distributes the copies that it has not
reported yet (`has_disk_for_copy`). Otherwise a later pass decides with the reported space.

**Cost.** A move to nearly full disks can take further passes of 0.5 s. Replicas are not packed, so the drain can end with an obstacle although
another order of the copies would fit.

**Test.** `test_drain_to_fragmented_disks_finishes_or_names_its_obstacle` in `tests/cluster/test_move_estimates.py`.
