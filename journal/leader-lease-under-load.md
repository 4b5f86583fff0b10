# The leader lease under load

## Problem

A run on 983 machines had two unplanned takeovers. That run was not repeated, so its cause is not proved.
Two causes were reproduced on one machine with 32 cores. "Before" is commit d5f4882.

## An election in etcd

A standby restarts its wait after a failed read. But when etcd's leader hangs, the read does not fail: it
is repeated on another member and succeeds after the election, with no new entry. The standby then appended
at once, ahead of the leader's next attempt.

Now a read that is 300 ms late gives the leader another 600 ms, up to its resign timeout. The price is up to
600 ms more outage when etcd's leader and the active MDS fail together, and up to 3 s if every read is late.

| Each etcd member stopped for 3 s, three times | Takeovers |
| --- | --- |
| Before | 4, 3 |
| Extend only if the read ends 100 ms after the lease | 2: some elections end just before that |
| Reads of at most 250 ms, one extension | 0, 0; in the simulator an earlier slow read used up the extension |
| The same with repeated extensions (chosen) | 0, 0, 0 |

## A chain that starts with heartbeats

The first `bench failover --clients 4000 --layouts 500000` with 200 data servers went through 12 takeovers
in 63 s and did not finish. It ran on a noisy host, on a cluster that still had the records of 4,000 clients
of a failed run. The profile and the logs showed:

1. Reclaims kept the logic thread busy for 2 to 4 s. Each server that came up woke every waiting commit.
2. Heartbeats waited in the same queue, and healthy servers counted as down.
3. Every open file got a new epoch. The 500,000 notices, each with a pending call and a timer, were waiters
   of the journal and ran in one callback of 2 s. No append could complete meanwhile.
4. A standby took over, and all clients reclaimed again.

| Step | Change |
| --- | --- |
| 1 | Grace counts the unreclaimed writers of a file instead of copying their ids (12% of the reclaim). Waiting commits are checked once per 20 ms (about 15%). |
| 2 | Data servers have their own I/O thread and queue. A queue alone would not do: the other I/O threads block while the clients' queue is full. |
| 3 | The journal's waiters pause every 10 ms. A notice gets no reply. |

These were measured only together. Three alternating runs on a quiet machine, where the chain did not start
before the changes either. "After" also has that day's changes to placement and to the data server.

| 4,000 clients, 200 data servers | Before | After |
| --- | --- | --- |
| 50,000 layouts: outage, s | 1.45, 1.53, 1.51 | 1.28, 1.16, 1.18 |
| Reclaim, s | 0.55, 0.32, 0.45 | 0.20, 0.16, 0.15 |
| 500,000 layouts: outage, s | 1.88, 2.39, 2.37 | 1.75, 1.56, 1.36 |
| Reclaim, s | 1.62, 1.34, 1.50 | 0.62, 0.69, 0.63 |
| Longest write and commit, s | 4.42, 3.61, 3.86 | 3.27, 2.97, 2.78 |
| Peak resident size of an MDS, MiB | 201, 200, 209 | 186, 192, 195 |

## A real failure with 500,000 layouts

Killing a data server just after the takeover forces step 3. The term survived all four runs, but every
layout sent LAYOUTGET at once. A client now refreshes at most four idle layouts at a time; layouts with
uncommitted writes, and fenced ones, do not wait. Two runs each on the noisy host:

| | No limit | Limit |
| --- | --- | --- |
| Peak resident size of the MDS, MiB | 856, 906 | 333, 307 |
| Longest write and commit, s | 9.1, 9.0 | 9.1, 8.4 |
| Closing all layouts, s | 14.9, 14.2 | 22.8, 17.9 |

The times are not comparable: in both runs with the limit the server died before it had registered, so it
counted as down after 4 s instead of 0.4 s, and the refreshes overlapped the closes.

## Not changed

Wrong guess: that snapshots starve the lease. Standbys took all of them, in about 0.6 s for 500,000 layouts
(17 MiB). They remain in one piece.

A separate thread for heartbeat entries was not built: it would also keep a hung server in its term.
