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

## The Spin model

One model with tickets, time, client state, two grants, one write and one failover had passed 10 million
states after 40 s. The fencing rules do not depend on what clients remember, and the client's rules do
not depend on fences, so each half is checked alone (0.7 to 1.6 million states) and the whole at one
grant. Clearing variables that can no longer matter, such as the state of an expired client, did the rest.

Writing the model exposed two rules that the protocol had left implicit: released ranges must survive a
failover, and a renewal can carry a recalled segment at the recall's own seqid, so the client must block
the range until the reply to its return.
