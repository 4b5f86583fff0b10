# With one etcd machine dead, a restart of a second member stops the cluster (specified)

**Found by** an earlier review, a model. The restarted member waits for the dead one, until the operator runs `etcd init` on it.

**Cause.** It is the price of the start order ([etcd-members](../etcd-members.md)). Let A be dead, B restart, and C lag. B and C
see the same disks and messages whether B's disk is current, or was rolled back after A and B had acknowledged a further
entry. Any rule that lets B vote in the first case loses that entry in the second.

**Considered.** A witness outside the disk, such as the boot id with the mount's id, would cover a restart of the process
alone. It would also accept files that were overwritten in place with an older copy, which the fault tests do and
which then loses files. Not built.

| Also considered | Why not |
| --- | --- |
| A watcher that records the log's position in `/run` when etcd exits | It races with a rollback of the mounted file system, and certifies the old log if it loses. It covers no reboot. |
| Remove the dead member while the other two have a quorum | Safe, since each entry is then on both. But if one of the two fails next and the third returns, the cluster needs a forced new membership, where it now continues. |
| The active metadata server as a witness | It may have been on the dead machine, and a standby knows only what it has read. |

**Proof.** An entry may be on A and B alone, or the cluster would stop whenever C does. If A is dead and B was rolled back, no reachable disk has that entry, and C's state is that of a run
without it. Any quorum that tolerates one rollback must intersect every commit's quorum in two members. With three members that is all of them. With five, one dead and one
restarting member leave a running quorum, through which the restarted one catches up.

**Tests.** `test_second_of_three_members_waits_for_a_dead_one_until_it_is_initialized` and `test_second_of_five_members_restarts_while_another_one_is_dead`.
