# An etcd member from before a restore stopped the restored cluster

**Found by** an independent tester, a model. A backup was restored on two members while the third machine was
unavailable. When it returned with its old disk, etcd had no leader, and all calls timed out.

**Cause.** Without `--initial-cluster-token`, etcd derives the cluster id from the member list. The old member was a voter
of the new cluster, with a higher term and another history.

| Option | Result |
| --- | --- |
| An id in an etcd key, compared at each start | Misses an old member that never stopped, and a start without a quorum |
| Each member takes the token of the lowest name that it sees | Members with different views start with different tokens. Detecting that needs a trial run, whose restart interrupts the `metadata restore` that follows |
| The member with the lowest name proposes a token, each accepts one only, and none starts before a majority has | Chosen |

**Fix.** With a token per cluster, etcd itself rejects the old member's messages. `etcd run` reads the cluster id from the
write-ahead log, compares it with the quorum's or, in a cold start, with the majority's, and rejoins as a learner. The old
data is kept, because no other member has it. A request for a peer's state carries the sender's, since a member that has
started etcd can no longer be asked.

**Remains.** An old member that never stopped is harmless, but rejoins only at its restart. If the only member that had accepted
a token vanishes in that instant, a creation can stall, and its steps have to be repeated.

**Test.** `test_member_from_before_a_restore_rejoins_and_keeps_its_data` in `tests/cluster/test_etcd_members.py`.
