# How the client survives failures

## Problem

No error may reach the application while the lease holds, a loss must never look like success, and
replies, callbacks and renewals may arrive in any order.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| What happens at expiry? | A `Lease` is one client id with its own connection. The Session starts a new one, and the old one stays connected until its requests have learned their outcome. | Resetting one object: a commit with a lost reply would be reported as failed although it was applied. |
| Where is the sticky error? | Nowhere. A layout ends once, and its uncommitted transaction stays, so every later commit fails. A File whose layout ended with nothing uncommitted opens a new one. | A flag, which is set too early while a commit is in flight. |
| Which layout states are adopted? | Those at or above the barrier. One that adds rights or changes the epoch must come with a view. | Adopting renewals: an append would use an exclusive grant with an old size. |
| When does a recall raise the barrier? | After waiting up to 100 ms for a grant that it has overtaken. | At once: two appenders discard each other's grants for ever. Without a limit: the request may be queued behind the recall. |
| Who detects a dead data server? | The metadata server. The client only reports evidence; see [degraded-servers.md](degraded-servers.md). | Short timeouts on WRITE, which fire at peak load. |

## What the simulator found

The scripted tests passed at once, and each of 12 rules that was removed on purpose made one fail
(one test had to be strengthened first). Random runs against the real servers still found nine faults.
Five had one root: state was dropped when a layout ended, before other handles had seen its last commit.

| Fault | Fix |
| --- | --- |
| A flush or a local read did not wait for a commit that outlived its layout (2 reports) | A handle stays registered until its commit has an outcome |
| A commit reply without a view left other handles stale (2 reports), or its size outlived a truncate | The view is marked outdated until a later request brings one, and is kept for running OPENs |
| A rebooted server answered pings while the write connection stayed half-open for 30 s | Ping on both connections |
| An outstanding OPEN delayed the recall of an orphaned layout that blocked it | Only OPENs that began before the layout's first mention count |
| A late reply to LAYOUTERROR ended a layout whose writes had succeeded meanwhile | The refused delivery itself waits for the reply |
| A lock on a revoked layout gave `EBADF` | Refresh, then reopen |
| One slow probe prevented all stamping | See [write-ordering.md](write-ordering.md) |
