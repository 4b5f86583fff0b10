# A metadata server that reached only etcd stayed active

**Found by** an independent tester, a model (`isolated_metadata_server_stays_active.py` of [histories](../reviews/histories.md)). The active server lost the network
of the data servers and clients. Neither healthy standby took over, and `close` gave `ETIMEDOUT` after 120 s.

**Cause.** Only a failed append ended a term. A server that still reached a few data servers, such as the one on its own machine, stayed active too.

**Rejected.** Resigning while no data server is connected. The leader cannot tell its isolation from stopped data servers, so a cold start would
depose one leader after another. A limit on resignations could leave the isolated server as the last leader.

**Fix.** A leader that fewer than half of the data servers reach puts a handover offer into an entry every 3 s. A standby accepts it only if more data
servers wait for it in LOCATE than the leader has. It appends the next entry at once, which deposes the leader, and waits for the end of
the leader lease before its term starts. The lease of that entry covers the wait, so other standbys honor it too, also those of older versions.
Against overload: no offer in the first 15 s of a term; servers count as unreachable only once the failure detector, which allows for congestion, has
marked them down; and a deposed server accepts no offer for 30 s, twice as long after each further term that never had half of the data servers.

**What failed.** With only that, the tester's `close` gave `EIO`: the isolated leader expired the client before the handover. So expiries now wait
while most data servers are silent, for at most 15 s plus ten times `failure_timeout`.

**Cost.** A dead client keeps its layouts and locks up to 30 s longer if most data servers fail with it.
A new field of `Entry`, which older servers ignore; a handover needs a new leader and a new standby. It takes about 20 s.
While most data servers are down, records wait up to 200 ms once in 3 s.

**Tests.** `tests/cluster/test_isolated_metadata_server.py` and `JournalTest.Handover*`.

**A gap in that fix**, found by another tester: if the isolation ended before the handover, the postponed expiries ran before the clients had reconnected. The leases are now
extended by the length of the isolation, to at most one lease after its end, which delays the expiry of a dead client. Test: `test_clients_survive_an_isolation_that_ends_before_the_handover`.

## A server that no client reached

Only data servers counted for a handover, so a leader that half of them reached stayed active while all clients timed out.

A leader without any unexpired client now makes an offer that no number of data servers satisfies. A standby accepts it if a client has waited for it in LOCATE for 12 s.
Three rules bound what one client can cause: any other client's lease prevents the offer; per-user keys do not count; and a standby accepts for a client once in
10 minutes, doubling up to a day. A restart of the standby resets that backoff.

**Cost.** The leases expire before the handover, so uncommitted writes are lost, with an error. While there is no client, records wait up to 200 ms once in 3 s.
A waiting client also satisfies an offer for data servers. If those do not reach the successor, a second handover follows.

**Most clients.** At first one lease prevented every offer, because offers delay records. The journaled silence of clients removes that conflict: the leader offers only while more clients are
silent than renew, which never holds without a fault. After the crash of most clients, records wait about 50 ms once in 3 s until their eviction. Per-user keys now count once for each user,
from two users on. Counting their connections would let one user depose a leader, so a job with a single user's key still causes no handover.
Test: `test_standby_replaces_a_server_that_most_clients_cannot_reach`.

**Tests.** `test_standby_replaces_a_server_that_no_client_reaches`, `test_partitioned_client_causes_no_failover`, `test_client_causes_one_handover_per_server`.
