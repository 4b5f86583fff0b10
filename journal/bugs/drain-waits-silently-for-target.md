# `drain --wait` and `rebalance --wait` waited for a server in maintenance without a reason

**Found by** an independent tester, a model, with `drain_waits_silently_for_target.py` of [procedures](../reviews/procedures.md). The target of a running copy was stopped for maintenance.

**Cause.** The [first fix](drain-waits-for-maintenance.md) named the server only if no replica of the stripe was syncing, and the stopped target's was.
A rebalance had no way to report an obstacle.

**Fix.** `GET_STATUS` checks the running copies for such a target, and names it. It also has a `rebalance_problem`, with which `rebalance --wait` fails. Both operations
continue when the server returns.

**Rejected.** Taking another target: the drain would still wait for each stripe whose other mirror is on that server.

**Cost.** One protocol field, which an older command ignores.

**Tests.** `test_drain_names_a_target_in_maintenance` and `test_rebalance_names_a_mirror_in_maintenance` in `tests/cluster/test_operator_results.py`.
