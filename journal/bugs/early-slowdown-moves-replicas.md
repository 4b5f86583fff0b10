# A brief slowdown or a network outage moves the replicas of healthy servers (open)

- **Found by** models, in the simulator and in the outage tests. A disk that is slow for 3 s early in a checkpoint loses large replicas. So can a server that returns late from a network outage.
- **Cause.** A move continues after its source has recovered. [slow-servers](../slow-servers.md) and [outages-and-racks](../outages-and-racks.md) have the measurements.
- **Tests.** `KnownIssueEarlySlowdownOfADiskMovesNothing` and `test_network_outage_moves_no_replica`.
