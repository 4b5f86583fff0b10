# A damaged etcd database spread to all members

**Found by** an independent tester, a model. One bit flipped in the leader's database, and an emptied member copied it. At its next start the only intact
member was outvoted and deleted its data.

**Cause.** A learner was promoted unverified, and the comparison of hashes counted its copy as a second opinion.

**Fix.** The journal's own checksums decide. Before a rejoin, the member verifies the leader's journal, compares its last index with the others', and
moves the leadership if a follower has a better one. It verifies its copy before the promotion. A start verifies the member's own journal, and discards it only
if a peer has an intact one with all its entries. etcd's hash was rejected for the learner, which does not serve that call and has only the leader to agree with.

**Cost.** A member reads its whole journal at each start, and the leader's too for a rejoin.

**Tests.** `test_etcd_damage.py`.
