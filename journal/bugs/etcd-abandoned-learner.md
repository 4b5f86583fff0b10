# An interrupted rejoin blocked the move of an etcd member

**Found by** an independent tester, a model. A machine failed while its member was a learner, and the member was moved.
Every start then failed with "too many learner members in cluster".

**Cause.** A learner has no name before it has caught up, so neither the name nor the new address matched it.

**Fix.** A rejoin also removes a nameless learner whose address is not in `members` and accepts no connection.

**Test.** `test_member_moves_after_an_interrupted_rejoin` in `tests/cluster/test_etcd_members.py`.
