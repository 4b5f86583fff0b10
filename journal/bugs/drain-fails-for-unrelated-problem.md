# `drain --wait` failed for a problem that did not block the drain

**Found by** an independent tester, a model, with `drain_fails_for_unrelated_problem.py` of [procedures](../reviews/procedures.md). The drain only waited for `move_delay`, but the
command failed after 5 s with "one of its disks has failed".

**Cause.** The command took any `problem` of the server for an obstacle, so also "it is full" or "a client cannot reach it".

**Fix.** A fault of a draining server that is up blocks its drain only if a copy has no other source. `GET_STATUS` checks the running copies, and sets
`is_problem_unrelated_to_drain` otherwise.

**Rejected.** Failing only for texts that start with "the drain cannot proceed": the command would wait forever if the failed disk has the only replica.

**Cost.** One protocol field. During a drain, `GET_STATUS` visits about 100,000 stripes at most. Beyond that, or with an older command or metadata server, the false error remains.

**Tests.** `test_drain_of_a_server_with_a_failed_disk_waits_for_writers` in `tests/cluster/test_operator_results.py`. The two `test_drain_fails_if_*` tests there
check that the true errors remain.
