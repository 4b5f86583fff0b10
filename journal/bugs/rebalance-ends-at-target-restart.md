# A rebalance succeeded while its new server was down and empty

**Found by** an independent tester, a model, with `rebalance_ends_at_target_restart.py` of [procedures](../reviews/procedures.md). The new server was down for 45 s.
`rebalance --wait` exited with 0, and the usage stayed at 64, 64, 64, 64 and 0 MiB.

**Cause.** A plan covers only servers that are up, and an empty plan ended the rebalance. The same held for a full server that was down.

**Fix.** The rebalance does what it can, and then waits for each server that is down and not draining. It plans again after any server's health has changed.
`--wait` names the server and fails once that is in maintenance or has been down for `repair_delay`.

**Rejected.** Waiting only for servers that were up at the start: a rebalance that starts during the reboot would give the same wrong answer.

**Cost.** A server that is lost for good must be drained before a rebalance finishes. An older `rebalance --wait` waits for that without naming it.

**Tests.** `test_rebalance_outlasts_a_reboot_of_the_new_server` and `test_rebalance_ends_once_a_lost_server_is_drained` in `tests/cluster/test_operator_results.py`.

**A regression of that fix**, found by another tester: a waiting rebalance made no new plan, and so finished unbalanced if files had changed meanwhile. It now plans
every 30 s while it waits, and when the wait ends. Test: `tests/cluster/test_repeated_rebalance.py`.
