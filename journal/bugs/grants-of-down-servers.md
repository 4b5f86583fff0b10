# Servers that were down granted space without a limit

- **Found by** an independent tester, a model. All data servers of a nearly full cluster restarted while a client wrote. `write`
  returned, and `close` failed with `ENOSPC`.
- **Cause.** GETSPACE skipped a server that was down, expecting its replicas to be replaced. Without a target they stay, and the
  server returns with less space than was granted.
- **Fix.** Such a server grants what its last heartbeat left. Beyond that the write waits for its return or its replacement.
- **Cost.** After a failover the free space of a server that is down is unknown, so a write to a stripe that cannot leave it waits
  in `write` instead of in the commit.
- **Tests.** `SpaceTest.ServersThatAreDownGrantOnlyTheirFreeSpace`, and `GrantsSurviveRestartOfAllDataServers` with small disks and
  with `capacity`. The last also showed, in 1 of 80 seeds, a new replica that became in sync while all of its sources were down;
  `required_source_ids` prevents that.
- **Not confirmed.** The same symptom followed power losses on separate machines, where preallocated blocks may also have counted
  as used ([bug-capacity-exceeded.md](capacity-exceeded.md)). Neither fix has run on separate machines.
