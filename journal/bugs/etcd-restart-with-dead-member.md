# With one etcd machine dead, a restart of a second member stops the cluster (open)

**Found by** an earlier review, a model. The restarted member waits for the dead one, until the operator runs `etcd init` on it.

**Cause.** It is the price of the start order ([etcd-members](../etcd-members.md)). Let A be dead, B restart, and C lag. B and C
see the same disks and messages whether B's disk is current, or was rolled back after A and B had acknowledged a further
entry. Any rule that lets B vote in the first case loses that entry in the second.

**Considered.** A witness outside the disk, such as the boot id with the mount's id, would cover a restart of the process
alone. It would also accept files that were overwritten in place with an older copy, which the fault tests do and
which then loses files. Not built.

**Test.** `test_member_restarts_while_another_one_is_dead` in `tests/cluster/test_etcd_members.py`, an expected failure.
