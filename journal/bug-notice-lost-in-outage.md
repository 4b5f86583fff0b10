# A tail that was lost in a metadata outage needed no rewrite

- **Found by** the author of the write notice, a model; see "Late writers of the head" in [bug-unreported-loss.md](bug-unreported-loss.md).
  A client wrote the tail while no metadata server ran, and crashed. A later write of the head let the file replace another.
- **Cause.** The write returned after a tenth of a lease, and only the client had the notice.
- **Fix.** If the LAYOUTGET is unanswered after half of that time, the client gives the notice to the replicas of the write's last stripe (RELAYNOTICE).
  They repeat it beside each heartbeat (FORWARDNOTICES) until a metadata server has journaled it. A new term keeps the crashed client's layout for a lease, so it arrives before the abort.
- **Rejected.** Waiting for the metadata server would stop writes during a failover. Assuming an unknown end for each client that does not reclaim would
  refuse the first checkpoint of every requeued job after a power loss.
- **Cost.** Two new methods. While the metadata server is that slow, each notice costs one small request for each mirror. No write waits longer.
- **Remaining.** Data servers keep notices only in memory. The old result remains if no mirror both gets the notice and reaches the metadata server before the abort,
  as when all restart during the outage. That case of the second test is expected to fail.
- **Tests.** `test_tail_that_is_lost_in_a_metadata_outage_needs_a_rewrite`, `test_relayed_notice_survives_data_server_restarts`.
