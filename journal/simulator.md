# The simulator and its checkers

## Problem

The promises must hold under any interleaving of failovers, partitions and disk faults. Tests on real
processes reach few interleavings per minute, and cannot replay one.

## What to check against

| Option | Verdict |
| --- | --- |
| A byte array, with one call at a time | Rejected: the races of interest need concurrent calls with unknown outcomes |
| Inspecting the servers' state | Rejected: it needs test hooks in production code and breaks with each refactoring |
| Application history alone | Kept, but it must allow every outcome of a call that failed, so it cannot check P4 exactly |
| Frames alone | Kept, but it would accept a client that sends the wrong bytes |

The last two together cover each other. The batches that clients send and the records that the metadata
server streams determine every byte of every stripe version, so the frame checker compares each READ
reply exactly and never has to guess whether a commit happened. The history checker then needs only
lower and upper bounds, and no search.

A correct client never uses a void ticket, so watching frames cannot test fencing. The fence checker
replays void tickets itself, at once or up to one lease later. With the epoch check removed, 23 of the
first 36 seeds fail.

## Choices

- **One process per seed.** An abort or a sanitizer report names its seed, and the logger may be global.
- **Subsets of faults and calls per seed.** With all 32 faults enabled each occurs less than once per run.
  The lost abort record below needed the same disk to be rolled back again and again.
- **Tolerable runs.** When faults may outlast a lease, any call may fail, and needless data loss looks
  legal. In 30% of the seeds faults are short and sequential and no call may fail. Only these seeds could
  show the half-open connection, and they showed the compaction race before it had destroyed both copies.
- **Extreme settings.** Compaction after 50 ms and one byte of garbage, snapshots every ten entries and
  64-byte stripe units make rare paths common. With the defaults (5 s, 1 MiB) a small file is never
  compacted.
- **Destructive faults on fewer disks than mirrors.** Each commit is then on at least one intact disk, so
  any loss is a bug and the checkers need no model of redundancy.

## Bugs found

All 28 scripted scenarios passed on their first run. The random runs found these:

| Part | Bug | Failing seeds |
| --- | --- | --- |
| Data server | Compaction dropped a batch whose sync was in flight. Both mirrors compact at the same moment, so committed data was lost | 5 of 8,000 |
| Data server | One flipped bit in the identity file kept the server from starting | 26 of 600 |
| Metadata | Growing a file did not recall its only writer, which then appended at the old size | 4 of 600 |
| Metadata | Records were trimmed while a stripe had one replica; losing that disk left the stripe unusable | 1 of 5,000 |
| Client | After a data server's power loss, pings succeeded on a new connection while a WRITE waited on the half-open one, until a recall revoked the layout | 4 of 2,000 |
| Client | A layout that ended with a commit in flight was not flushed for readers | 2 of 8,000 |
| Client | Three ways to keep an outdated size after a commit whose reply has no view | 4 of 13,000 |
| Client | An OPEN waited for the recall of the orphan of an earlier OPEN, which waited for the OPEN | 1 of 4,000 |
| Client | One slow clock probe left the interval wider than the lease, and nothing probed again | 1 of 2,000 |
| Client | A waiting lock request got EBADF after a revocation | 4 of 15,000 |
| Client | An OPEN with `O_TRUNC` whose reply was lost was repeated after the lease expired, and truncated twice | 1 of 60,000 |
| Client | A read remembered a replica as corrupt after its repair, and failed | 1 of 20,000 |
| Metadata | A client's report of an unreachable server took a replica from an idle file a minute later | 1 of 20,000 |
| Data server | A copy recorded a chunk as lost although a local uncommitted batch held it; see [lost-data.md](lost-data.md) | 2 of 30,000 |
| Metadata | A write got `ENOSPC` while servers that clients had reported earlier, or that were still starting, had room | 2 of 40,000 |
| Client | An evicted only writer answered a read at the end of the file from its old size | 1 of 4,000 |
| Data server | A new replica came into sync without the uncommitted batches, from an outdated peer or an earlier assignment. It took a rebalance that looped around a suspected server to lose them | 1 of 100,000 |
| RPC | A running callback kept the channel of a destroyed metadata link open; its close callback then used freed memory | 1 of 19,000 |

## Wrong guesses

Four checks demanded more than the promises do, and were corrected:

- The recall of a client was taken to void the tickets of its closed handles. It covers open layouts.
- An exclusive ticket was taken to conflict with a shared grant after its holder had downgraded to a
  shared layout. It then permits nothing that the holder does not still have.
- A drain was taken to end with the undrain that follows it. Operator requests are not exactly-once, so a
  duplicated frame can start it again; the recovery checks now repeat the undrain.
- Every request that was answered as applied was taken to need current incarnations. A late duplicate of
  a refused request is answered as applied once its successor has committed the transaction.

## Mutants

[docs/design/testing.md](../docs/design/testing.md) has the current table. In the first run of 300 seeds each, two of
the nine mutations were caught only by their scenarios:

| Mutation | Why the seeds missed it | Change | Failing seeds afterwards |
| --- | --- | --- | --- |
| No incarnation check at commit | The replica repairs itself from its peer, so only a second loss would show it | Check the listed incarnations on the frames | 20 of 285 |
| Stamps allowed during grace | It needs overlapping writes by a client that has heard of the new term and one that has not, both committed, then read | A fault that blocks one client during a failover | Still 0 of 500 |

Removing the lease check at commit alone changes nothing, because expiry also removes the layout. The
mutation therefore acknowledges the commit of an unknown layout as well.

## The mutants before release 0.3

44 of the 45 mutants ran, on `c5cb7b70`, with fewer seeds than the default of 500 and without the Spin model. Not run, for lack of time: `grace_stamp_rule`.
`status_probe` no longer applied and `cached_degraded_count` no longer compiled; both were repaired. Eleven mutants are new.

Only `migration_redundancy` survived both the seeds and the scenarios; `SourceStaysUntilTheCopyHasAllItsReplicas` now detects it.
The scenario that detects `stripe_fence_check` had a name that the runner's filter missed.

| Mutant | Failing seeds | Failing scenarios |
| --- | --- | --- |
| `fence_check` | 20 of 24 | 20 |
| `stripe_fence_check` | 4 of 100 | 0, now 1 |
| `stale_grant_barrier` | 13 of 100 | 1 |
| `commit_lease_check` | 5 of 100 | 30 |
| `grace_period` | 8 of 100 | 12 |
| `silence_wait` | 3 of 100 | 8 |
| `silence_end` | 0 of 100 | 2 |
| `fence_wait` | 20 of 23 | 12 |
| `commit_incarnation_check` | 2 of 100 | 3 |
| `write_ordering_wait` | 9 of 100 | 12 |
| `stamp_margin_wait` | 2 of 100 | 5 |
| `staged_margin_wait` | 1 of 100 | 5 |
| `staged_merge_interval` | 1 of 100 | 3 |
| `staged_visibility` | 15 of 100 | 5 |
| `stamp_margin_callback` | 1 of 100 | 6 |
| `stamp_margin_acknowledgement` | 0 of 100 | 1 |
| `stamp_lease_overlap` | 0 of 100 | 2 |
| `stamp_lease_start` | 0 of 100 | 1 |
| `stamp_lease_expiry` | 0 of 100 | 1 |
| `stamp_lease_pattern` | 0 of 100 | 1 |
| `leased_stamp_floor` | 0 of 100 | 1 |
| `cached_degraded_count` | 12 of 100 | Not run |
| `status_probe` | 13 of 100 | 0; see below |
| `view_lease_revocation` | 6 of 100 | 12 |
| `directory_lease_revocation` | 0 of 250 | 4 |
| `directory_callback_wait` | 0 of 250 | 4 |
| `deferred_open_callback` | 0 of 100 | 1 |
| `revocation_overflow` | 0 of 100 | 1 |
| `deferred_open_retention` | 0 of 100 | 1 |
| `deferred_cache_revocation` | 9 of 100 | 5 |
| `unlinked_file_retention` | 0 of 100 | 3 |
| `own_writes_version` | 9 of 100 | 1 |
| `evicted_writer_revocation` | 0 of 100 | 1 |
| `data_cache_version` | 20 of 90 | 2 |
| `lost_hole_report` | 1 of 100 | 6 |
| `read_version_check` | 15 of 100 | 0 |
| `name_cache_probe` | 0 of 100 | 2 |
| `overtaken_name_reply` | 2 of 100 | 1 |
| `prefetch_revocation` | 0 of 100 | 2 |
| `prefetch_expiry` | 0 of 100 | 1 |
| `commit_quorum` | 1 of 100 | 3 |
| `shard_map_check` | 1 of 100 | 1 |
| `migration_change_check` | 20 of 23 | 3 |
| `migration_redundancy` | 0 of 100 | 0, now 1 |

The seeds miss `directory_callback_wait` because of the workload, not the checker. Only one seed in six has leased trees, and a stale result needs a delayed
callback whose holder looks up the changed path within the second that its lease has left. `HolderWithoutCallbacksSeesRandomChanges` runs the same
workload and checker with the callbacks held back, and reports the mutant after 7 simulated seconds. The default workload is unchanged.

No mutant covers quotas, QoS, restore or the rebuild of shards.

### Scenarios under other seeds

`status_probe` failed a scenario of clock stops that does not depend on the status: the mutant had only changed the random sequence. So the suites named
`*Scenario*` were run with 24 other seeds of the simulator, and those of clocks with 80. Four tests were wrong, and none showed a bug of the product:

| Scenario | Failing seeds | Cause | After the fix |
| --- | --- | --- | --- |
| `CommittedWritesKeepTheirOrderUnderRandomClockStops` | 4 of 80 | `FenceChecker` let a lease run while the metadata server's clock was stopped | 0 of 101 |
| `WriteWithAStampFromALaggingClockFailsItsCommit` | 5 of 80 | A stop of 300 ms was measured as slightly more, and the test expected "0.29" | 0 of 101 |
| `RequestOfAForgottenClientIsNotExecutedTwice` | 3 of 24 | A held reply was lost on a connection that stayed open, which TCP excludes | 0 of 25 |
| `RepeatedAttemptsCountAsAWaitForTheLock` | 8 of 24 | Ten intervals of 1 s are less than a lease on a slow clock | 0 of 25 |

Most of the larger suites, whose names end in `Test`, were not run with other seeds.

## The Spin model

One model with tickets, time, client state, two grants, one write and one failover had passed 10 million
states after 40 s. The fencing rules do not depend on what clients remember, and the client's rules do
not depend on fences, so each half is checked alone (0.7 to 1.6 million states) and the whole at one
grant. Clearing variables that can no longer matter, such as the state of an expired client, did the rest.

Writing the model exposed two rules that the protocol had left implicit: released ranges must survive a
failover, and a renewal can carry a recalled segment at the recall's own seqid, so the client must block
the range until the reply to its return.
