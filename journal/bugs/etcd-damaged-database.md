# One flipped bit on the etcd leader stopped every metadata server

**Found by** an independent tester, a model. After a bit had flipped in a journal entry in the leader's `member/snap/db`,
restarted metadata servers logged a checksum mismatch without end.

**Cause.** etcd has no checksums for its database, so the trial run passed. The client prefers the leader, and asked it again.

**Fix.** After corrupt bytes, the journal and `metadata backup` tell the store to ask that member last. The trial run
compares etcd's `HashKV` with the other members at one revision. One equal hash ends the check, and a majority with another
hash makes the member rejoin.

A second tester, a model, got past that: a damaged head fails every later append on the member, and once the others have compacted, they
cannot hash its old revision. So a member also rejoins if linearizable reads show that a majority is at other revisions
(`test_damaged_member_that_has_missed_a_compaction_rejoins`).

**Cost.** Each start of a member reads its whole database and that of one other member, a follower if possible.

**Remains.** Damage that arises while a member runs is repaired only at its next start.

**Tests.** `test_damaged_entry_on_the_etcd_leader_is_read_from_another_member` and
`test_member_with_a_damaged_database_rejoins_at_its_start` in `tests/cluster/test_etcd_members.py`.
