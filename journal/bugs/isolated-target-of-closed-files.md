# The repair of a closed file never left a target that could not reach its source

**Found by** an independent tester, a model (`isolated_target_blocks_repair_of_closed_files.py` of [histories](../reviews/histories.md)). A new server reached the
metadata server but no data server, and another server died. Stripes still had one copy after 150 s, although four healthy servers remained.

**Cause.** `CopyStallDetector` checked only files with a writer. Drains and rebalances of closed files had the same gap.

**Fix.** It checks every file with a syncing replica. A rate-limited move is idle between two transfers, so for a closed file
the timeout of 10 s grows by the time that the largest payload takes at that rate. Otherwise a low limit would restart such copies without end.

**Cost.** One paced scan per second of the files with an irregular placement. Each file learns of a bad target by itself and holds its share of the
copy budget for 10 s meanwhile, so a large repair is slower until the target is fixed or stopped. If the source is the isolated server, the file tries
each target in turn. The log and `status` name the target.

**Test.** `test_repair_of_closed_files_leaves_an_isolated_target`.

**Regression**, found by an independent tester, a model (`rebalance_to_isolated_target` in `scenarios.py` of [handovers](../reviews/handovers.md)). A stalled
rebalance move took any other target and was planned again, so replicas moved between balanced servers without end. Such a move is now
[cancelled](stalled-rebalance-blocks-drain.md). Test: `test_rebalance_to_an_isolated_target_leaves_balanced_servers_unchanged`.
