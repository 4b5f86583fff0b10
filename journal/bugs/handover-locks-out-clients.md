# A handover for one client locked out all others

**Found by** an independent tester, a model (`hand_over_to_unreachable_standby` in `scenarios.py` of [outages](../reviews/outages.md)). Between two jobs, a standby that only
one client reached took over. Each new client then got `ETIMEDOUT`.

**Cause.** A regression of [the handover for clients](isolated-metadata-server.md): the lease of the client that had caused it prevented every further offer.

**Fix.** Offers for clients carry a number, and a server that has taken over for a client keeps making them. A standby needs as many waiting clients as that
server has leases. It needs one more if the server has been active before, so that two clients do not cause alternating terms. The backoff is unchanged.

**Cost.** For the whole of such a term, records [wait once in 3 s](handover-offers-stall-commits.md); a restart of that server ends it. Clients that reach only the deposed server lose their leases.

**Limits.** A client counts only after 12 s, so commands cause no handover. Fewer waiting clients than leases cause none either.

**Tests.** `test_standby_that_one_client_reaches_locks_out_no_other`, `test_successor_stays_active_for_the_majority_of_clients`.
