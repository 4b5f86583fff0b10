# A data server without a running peer clock accepts an expired ticket (specified)

- **Found by** a model, as a limit of [the fix for stopped clocks](stopped-clocks.md). A data server is paused with its clock for over a lease, and resumes without a route to the metadata server. It accepts a READ under an expired ticket if its peer's clock has stopped too, or if the peer is of an earlier release.
- **Cause.** In the first case the peer's reading confirms the stopped clock. In the second the peer has no READCLOCKS, so `query_time` leaves the decision to the local clock.
- **Fix.** None. The messages equal those of a failover, in which I/O must continue.
- **Proof.** Take a failover that begins at time t, and a run in which the same servers stop at t for a lease and lose the route to the metadata servers. Each of them has the same clock readings and
  messages in both runs. A rule that refuses the ticket in the second refuses it in every failover. Asking more peers only enlarges the set that must stop together, at a cost for each request.
- **Tests.** `test_clocks_that_stop_together_allow_no_commit_and_no_read_after_one_lease` checks the bound, and `test_data_server_with_a_running_peer_refuses_an_expired_ticket` the other case.
