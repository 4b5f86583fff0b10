# A moved etcd member and its old machine displaced each other

**Found by** an independent tester, a model. A member was moved by the manual, and its old machine later booted with the
old configuration. Each removed the other from the membership and erased its own directory: 22 times in 45 s.

**Cause.** A rejoining member removed every member with its name, to support the move.

**Fix.** It fails, and names the other address, if that address accepts connections, or if its own directory is marked and
has a log: a move starts with an empty one.

**Test.** `test_old_machine_does_not_displace_a_moved_member` in `tests/cluster/test_etcd_members.py`.
