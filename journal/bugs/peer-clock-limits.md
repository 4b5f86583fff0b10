# A data server without a running peer clock accepts an expired ticket (open)

- **Found by** a model, as a limit of [the fix for stopped clocks](stopped-clocks.md). A data server is paused with its clock for over a lease, and resumes without a route to the metadata server. It accepts a READ under an expired ticket if its peer's clock has stopped too, or if the peer is of an earlier release.
- **Cause.** In the first case the peer's reading confirms the stopped clock. In the second the peer has no READCLOCKS, so `query_time` leaves the decision to the local clock.
- **Fix.** None. The messages equal those of a failover, in which I/O must continue.
- **Test.** `test_data_server_without_a_peer_clock_refuses_an_expired_ticket`. Peers of earlier releases are now refused.
