# A drain fills one disk of its target, and `--wait` hangs (open)

**Found by** an independent tester, a model. Replicas of 12 to 44 MiB move to a server with four disks of 64 MiB. One disk becomes full.
`status` names the obstacle, but `drain --wait` does not return. 24c85e6 and 8280f62 hang too.

**Cause** (from reading). `has_disk_space_for_moves` assumes that queued copies pack into few disks, and `select_disk` spreads them.
Probably the failed copy is repeated, which `wait_until_done` takes for progress.

**No fix was tried.**

**Test.** `test_drain_to_fragmented_disks_finishes_or_names_its_obstacle` in `tests/cluster/test_move_estimates.py`, an expected failure.
