# etcd members: certificates, and disks that come back empty or old

## Certificates

Files generated once would have to name every host in advance, and be distributed beside the server
key. Instead the authority's Ed25519 key derives from the server key, and each process issues its own
certificate at start-up. Whoever has that key could forge tickets anyway.

## Old disks

Raft assumes that a member never forgets. Let A and B acknowledge an entry while C lags. If B returns
with an old disk and A is down, B and C elect a leader without the entry. No peer can tell an old disk
from that of a member that was merely down.

| Option | Result |
| --- | --- |
| Rely on etcd | It panics with "tocommit is out of range", but only if the same leader still runs, which is the harmless case. |
| A boot counter in etcd | Misses a copy taken during the same run, and cannot be read without a quorum. |
| Rejoin as a learner at every start | Needs no detection, but does nothing without a quorum, and each routine restart would shrink the membership for a moment. |
| A mark that records its own inode and creation time | Detects empty directories and every file-level copy, with no peer. Misses block-level rollbacks. |

The choice is the mark, plus a step for what it misses: if the others have a quorum, the starting
member writes a key through them, which puts every forgotten entry on a majority that does not include
it. Then it runs etcd on trial, and rejoins if etcd exits.

`OldDiskTest` builds the scenario above. A rejoin of a small database takes 150 to 230 ms.

`leasefs etcd run` ends in `exec`, so that the pid that systemd or a test signals is etcd's. Promotion
needs a live client, so the learner runs as a child first and is then restarted.

## A rolled-back block device while there is no quorum

At first this case only logged a warning, and the manual said to delete the directory. The independent check showed
what that costs: two closed files vanished. B's view is the same as in a healthy start with one member down, so
every fix gives up that start.

| Option | Result |
| --- | --- |
| Data servers remember the highest journal index | They hear of commits late, and of renames never. It would report the loss, after the stale quorum has overwritten A's log. Not built |
| Wait until all three run | B and C can still elect each other first |
| Compare revisions through etcd's API | An etcd that has had no quorum since its start serves no client, and the revision omits the last entries |
| Compare the last entries of the write-ahead logs before etcd starts | Chosen |

A waiting member answers on its peer port. It starts if each other one runs or waits with an earlier log, unless a majority
runs already. So one of the first two starters has compared itself with the third, and the longest log is in the first
quorum. That also holds if a slow waiter is mistaken for a running member. The first version answered on the client
port, which filled the metadata servers' logs with TLS errors at every cold start.

A review of that version found two more defects. A member with a damaged database kept its place in the order and crashed
again and again, so the third never started; now every start has the trial run, and a member that fails it three times offers no
position. At first one failure sufficed, and the next check lost a key by killing that run; a signal now only ends
`leasefs etcd run`, for its supervisor to restart. And `leasefs etcd init` on a running member left its exemption in every later snapshot; now the exemption
names the log's position, and ends with the next entry.

The cost is availability. With one machine dead, a restart of a second member now needs the first one back, or
`leasefs etcd init`. That is a more common event than a rollback, but it costs time and the other costs data. The old
test had restarted a member in just that state while it prepared its copy, and now does so before the other member stops.
That made its lagging member wait too, which is a weaker test, so `tests/cluster` has the case with a running one.

## `etcd init` on a waiting member without a log

One run in CI found a quorum of an emptied member and a "lagging" one. The logs showed that the second had no log at all: it had started
4 s after the others and was killed before etcd had created its files. The test then ran `leasefs etcd init` on both waiting members, as the
manual says for a lost machine. On an empty directory that command meant "create a new cluster", so the two did, and the intact third
would have been set aside as foreign. The meaning of the command depended on a state that the operator does not see.
Now a running member decides it: on a waiting member the command only waives the absent ones, and is refused without a current log.

## Ports of local clusters

Probing for free ports races with other clusters, and the ports of a stopped cluster look free. A
registry of ports would be shared state outside the cluster directory. Each cluster takes a random
address in 127.0.0.0/8 instead, so two collide with probability 1 in 16 million.
