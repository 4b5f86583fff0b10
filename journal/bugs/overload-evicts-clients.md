# A slow metadata server evicted healthy clients, and was deposed

**Found by** an independent tester, a model, in runs of 4,000 mounts and of 2,000 clients on a server that ran 8 to 22% of the time. Up to 1,647 leases ended, and there were 8 terms in 30 s.

**Cause.** Each GETSPACE that did not fit recalled all layouts every 100 ms, in a pass over all grants. Each layout answered, blocked writers polled, and renewals waited behind all that. Each recall counted as a conflict.

**Fix.** Priority for renewals, a clock that stops during a backlog, recalls in the background, and notified waiters; see [the decision](../early-evictions.md).

**Tests.** `OverloadTest.*`.
