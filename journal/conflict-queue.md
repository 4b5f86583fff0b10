# Ordering conflicting layout requests

## Problem

Grants, truncates and operator recalls on one file must be served in arrival order where they conflict.
4,000 opens arrive at once, all behind the recall of the only-writer status, and 4,000 appenders may
queue for one range.

## Options

| Option | Cost |
| --- | --- |
| One mutex per file | A recall from a dead client blocks every other range for a lease. |
| One condition per file, all waiters check again | n hand-overs wake n waiters each: 16 million wake-ups for 4,000 appenders. |
| A queue of claims; each waits for the nearest earlier claim that conflicts with it | One wake-up per hand-over. |

The third was built; the other two were rejected on these counts, not measured. Shared writes conflict
only with restrictive claims (exclusive, truncate, recall), which have an index of their own, so a shared
write looks at an empty map in the common case. Equal recalls are shared, so 3,999 opens cause one
callback.

`Claim::try_acquire` either succeeds without suspending or waits for one step and returns false. The
caller then validates its whole request again. This keeps the lease check, the permission check and the
journal record in one uninterrupted step, and lets a request change its demand without losing its
position: of 4,000 opens with `O_TRUNC`, only the first still finds something to truncate.

Queued requests have no timeout. A refusal would cost the position, and every wait ends within a lease:
by a return, a revocation or the expiry of the fenced tickets. Lock waits do time out after a second, so
that callers can be interrupted; their position is saved for the next attempt.

## Known cost

Exclusive claims on disjoint ranges compare themselves with every earlier queued claim and every
writer, which is quadratic if thousands of clients ask for them on one file at once.
