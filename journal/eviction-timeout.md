# Silence costs time, not writes

## Problem

A lease and its tickets ended together, 10 s after the last renewal. Five leases expired without any fault in a run of 4,000 mounts. A `SIGSTOP` of
13 s left a job log empty and unreadable. It also failed every later write of a Python process that had only read a netCDF file, because HDF5's shared lock
was lost, which nobody else had asked for.

## Decision

The two durations are separate. Tickets still expire after `lease`, so no rule of the data servers has changed. The client is then *silent*, and keeps its
layouts, locks, grants and uncommitted writes until `eviction_timeout`, or until a conflicting request has waited one lease. `LeaseTimers` has the whole rule.

| What a resumed client has | Why it may use it |
| --- | --- |
| Uncommitted batches and their stamps | They are as valid as those of a client that renews and does not commit. Later writes of others have higher stamps, and a truncate or an exclusive grant is a conflict. |
| The right to stamp and to send I/O | It needs a new ticket, so a RENEW. That reply has the current epoch, segments and stamp margin. |
| The only-writer status, locks | Any request that needs them is a conflict, which ends the lease before it is granted. |
| View, directory and stamp leases | They have their own expiries, of at most 2 s. |
| Space and quota grants | They stay charged. Their recall is a conflict. |

| Question | Chosen | Rejected |
| --- | --- | --- |
| What does a conflict end? | The whole lease | Only the layout: a requeued job would wait one lease for each file of the dead machine. |
| Is the silence journaled? | Yes, one record when it starts and one when it ends | In memory, a failover would clear `may_be_incomplete` for one lease, and each new term would delay the file's other writers by a grace period. |
| A lock request that does not wait | Gets `EAGAIN`, as from a live holder. Attempts that span one lease count as a wait. | One attempt starts the countdown: HDF5's read-only open would evict a stalled writer. The attempt waits: `F_SETLK` would block for 10 s. |
| When does grace end for a client that has not reconnected? | With its tickets, because it cannot stamp afterwards | With its lease: the other writers of its files would stop for 120 s. |
| When was the loss, for a later rewrite? | At the start of the silence | At the eviction, which a requeued job often causes only with its final rename. |
| What is a general outage? | No active metadata server, a stalled journal, or more than half of the data servers silent | Most clients silent: a cluster with one client, or one dead job, would never evict. |

All timers use one clock that stands still during a general outage. It replaces the correction of each deadline, and the limit of 30 s on it.
Recalls revoke nothing during such an outage.

**Costs.** A conflict with a dead client waits a full lease, where it had waited for the rest of one. A single attempt to lock a file that a dead client has locked
fails for up to 120 s. A removed file that a dead reader has open keeps its space for as long.
An outage of only the clients' network counts as silence.

**Wrong guess.** Recalling a silent client's grant seemed to cover a full cluster. But a write failed with `ENOSPC` at once if the client's uncommitted data had filled the
disks, because a commit round had already run. `SpaceOfCrashedClientReturns` showed it. A round now starts, and goes on, while a holder is silent, and then waits for the abort records.

## Lost locks

Only a lost exclusive lock stops its holder's changes to other files. A shared one fails the descriptors of its own file.

## Long reads

A read that commits keep overtaking gets a hold, which had ended after half a lease so that a dead reader delayed commits no longer. It now lasts up to 30 s, and ends earlier with the reader's tickets.
A read also gets one attempt under a hold before it times out. Reads at an old version would need no limit, but data servers keep only the latest index.

## Known issues

| Test | Outcome |
| --- | --- |
| None: lost leases in a run of 4,000 mounts | Such a silence now costs no write. The run was not repeated. |
| `test_read_of_over_half_a_lease_succeeds_under_continuous_commits` | Fixed. A library read of over 30 s can still time out, which is a stated limit. |
| `KnownIssueHolderBehindVerySlowLinksLosesItsWrites` | A limit of the simulator, whose network reports no acknowledged bytes, so that the holder takes itself for isolated. With TCP and the same rates, the holder keeps its writes: `test_holder_behind_links_that_queue_more_than_a_lease_keeps_its_writes`. |
| `test_reader_outlives_the_lost_lock_of_another_process` | A deviation: no FUSE request says which lock a read relies on; see [its entry](bugs/lost-lock-fails-other-readers.md). It now needs an eviction. |
| `test_process_that_relies_on_a_lost_lock_cannot_overwrite` | A deviation: the writer never names the lock, and a local file system behaves the same once the holder has died. |

## Tests

`silence_test.cpp`, `test_stalled_mounts.py`, the configuration `silence` of the Spin model with two mutations, and a history with leases of 3 s under the default `eviction_timeout`.
Random runs of the simulator use one, two or four leases.

| Changed | Reason |
| --- | --- |
| The fixtures `Scenario` and `ClusterFixture` set `eviction_timeout` to the lease | As `cluster up --lease` does, so their tests keep their meaning |
| `SpaceOfCrashedClientReturns` allows the last write 23 s in place of 5 | That write is now the conflict, and waits for the eviction and the reclamation |
| `KnownIssueHolderBehindVerySlowLinksLosesItsWrites` is `HolderThatSeesNoByteAcknowledgedIsRevoked` | Only the name; see above |
| The mutant `grace_period` | Its code has moved |
