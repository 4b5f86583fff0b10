# A rebalance to an isolated target waited silently, and blocked drains

**Found by** independent testers, models. One target reached no other data server. The rebalance never ended, the drain of another server moved nothing, and
neither `--wait` nor `status` gave a reason.

**Cause.** A closed file [kept its stalled rebalance move](isolated-target-of-closed-files.md), which held the copy budget for ten minutes. Only files remembered a stall.

**Fix.** A stalled move is cancelled, so no replica goes to another target instead. `CopyStallDetector` remembers the server until it copies or restarts, for at most a minute.
The rebalance fills the other targets, names that one, and retries it after 20 s. `status` shows the stall, and a drain names it if no other target remains.

**Cost.** Each retry holds the budget for 10 s. After the network is repaired, `--wait` can fail until the next copy starts. If a source is the isolated server, its targets are named.

**Tests.** `test_drain_during_a_rebalance_finishes_or_names_its_obstacle` and `test_move_names_its_only_target_if_that_is_isolated` in `tests/cluster/test_move_planning.py`;
`RebalanceCancelsNamesAndRetriesStalledMoves`.
