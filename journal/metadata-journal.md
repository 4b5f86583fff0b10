# The metadata journal and its election

## Problem

The MDS needs a replicated log, a single writer, and reads that are never stale, with the first commit
at most 2 s after the active server dies.

## Election: through the log, not an etcd lease

etcd's own election uses leases. Their minimum TTL is 1.5 election timeouts, rounded up to 2 s with
default settings, and a new etcd leader extends all of them. That alone uses up the failover budget.
It would also need a second mechanism in the simulator.

Instead the append is the only primitive. An entry is stored only at the next index, so a candidate's
first entry both wins the election and fences the old leader. The lease is 1 s and counts from the
*first* attempt to send an entry, because any attempt may be the one that is stored. Each entry names
its lease, so a standby with other settings still waits long enough. Two candidates would write equal
entries, and both would take a retry's "already stored" for a win; a random writer id prevents that.

A standby restarts its wait after a failed read. Otherwise every etcd election would be followed by an
MDS failover as well.

`bench failover --clients 32 --layouts 1000` on a busy 32-core machine gave outages of 1.04, 1.06 and
1.05 s: the lease, one poll and one append.

## A leader that cannot reach etcd

The first design let it retry forever, since it reveals nothing without its lease. But it still
answers clock probes, so its clients never look for the successor. It now resigns after 3 s. That is
above an etcd election (1 to 2 s), and well below the client lease. The first implementation checked
the deadline only between attempts, which with a 3 s call timeout made it 6 s.

## Snapshots

The first version took snapshots on the leader. Serialization blocks the MDS, and a state that needs
more than the 1 s leader lease would have made that a permanent outage: a standby takes over, finds a
snapshot due, blocks, and is deposed in turn. Announcing a longer lease first would keep the term but
still stall every client. So standbys take the snapshots, each at its own random threshold, and the
leader learns of them by polling the manifest and passes them on in its entries.

The leader takes one only at four times the threshold, which keeps the log of a lone MDS bounded. Its
state is ahead of the log. So the state is serialized together with the count of appended records, the
next entries stop at exactly that count, and the snapshot is saved once that entry is stored. Waiting
for an empty queue instead would never finish under overload.

## The etcd store

| Question | Options | Choice |
| --- | --- | --- |
| Tailing | Watch; polling | A linearizable read every 40 ms. A watch on a partitioned member is silent, which looks like a dead leader; a read fails. It costs up to 40 ms of failover time. |
| A paused member | Short deadlines; hedging | Every request is idempotent, so after 250 ms it also goes to the next member. Short deadlines would fail every call on a disk that is merely slow. |
| Concurrent snapshot saves | Content-addressed chunks; an upload key | Deleting abandoned chunks can remove those of a slow save, which then commits a manifest with holes. Every chunk and the commit are conditional on one upload key. |

Checked in the source of etcd 3.4.23: a read-only transaction is linearizable unless all its ranges
ask otherwise (`v3_server.go`); a value comparison on a missing key is false and a revision comparison
sees 0 (`apply.go`); learners refuse transactions (`v3rpc/interceptor.go`); a joining member's
`--initial-cluster` is matched by peer URL only (`membership/cluster.go`).

## Do the tests detect errors?

Six defects were injected, one at a time: no lease check, a lease counted from the reply, a constant
writer id, a partial record kept across terms, a leader's snapshot at the wrong entry, and a standby's
snapshot within a record. The second and the last passed the first suite, including 200 seeds of
random faults; each now has a directed test, and all six are detected.
