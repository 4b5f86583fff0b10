# A recall revoked a holder whose commit was delayed

**Found by** independent testers, models, in three forms.

| Delay | Result after one lease (10 s) |
| --- | --- |
| One of three writers cannot reach one data server. Its reports move the file after 15 s | Another client's read revokes it; `close` gives `EIO` |
| A drain copies 600 MiB of uncommitted writes, and CONFIRM waits for the copy | The same, after a read or an operator's recall |
| 64 MiB of partial batches need 20 s on a link of 50 Mbit/s | The same |

A fourth was suspected and never shown: a silent rack counts as up for 15 s. The fix covers it too. The simulator shows it for a flush, if those servers were busy.

**Cause.** The deadline of a recall or flush moved only while a stripe had too few replicas. The metadata server did not know
whether the holder was working.

**Fix.** While a commit runs for a callback, `ProgressReporter` sends a LAYOUTGET with `is_commit_pending` four times per lease. It moves
the deadlines, and its reply has a ticket for the new one, so revocation still implies expired tickets. Reports stop after half of `operation_timeout`
(at most 60 s) without an acknowledged batch or an advancing copy, and at once for a client that is stalled and reaches few servers.
A version 2 metadata server ignores the field.

Using LAYOUTERROR as the signal would have covered only the first form.

**Cost.** The requester waits as long as the holder advances, and up to 70 s for one that answers and does not. If that exceeds its
`operation_timeout`, its call fails, and no write is lost. `evict` does not wait.

**Tests.** `DelayedCommitScenario` in `tests/simulation/scenarios/delayed_commit_test.cpp`; two of its cases check the bounds.
The first version of the slow link case had 256 KiB/s, and still failed with the fix: the servers' first grants queued more than a lease of data on their own links,
and no batch was acknowledged. That is a separate, open defect, in `bug-slow-uplink-livelock.md`.
`HolderThatSeesNoByteAcknowledgedIsRevoked` asserts that loss, which [does not occur with TCP](../eviction-timeout.md#known-issues).
