# outages: finds at commit b564843

By an independent tester, a model. Run `LEASEFS_BUILD=BUILD python3 scenarios.py NAME [--control]` as root. The programs are unchanged and have default
timeouts. Causes come from reading the code; no fix was tried. Both finds are regressions. Their tests are in `tests/cluster/test_unreachable_successors.py`.

### 1. `merge_unreachable_mirror` (loss of returned writes, with an error; CO31, CO36). From fa60e6d
- Trigger: both mirrors of a written stripe stop. One restarts, and a replacement comes into sync. The other mirror then returns with a closed port,
  as behind a firewall after a reboot: it registers and copies, but cannot be connected to. No disk loses data.
- Expected: `close` succeeds, since two reachable replicas in sync have every batch. Got: `ETIMEDOUT` after 120 s, and the uncommitted 2 MiB are lost.
  The healthy replicas alternate between syncing and retired, and the stripe is still degraded 5 s after the close. Committed bytes were readable before it.
- Runs: 5 of 5, including `--reject`, `--peers` (only data servers are blocked) and `--sync` (the writer has committed since the outage).
  The control and `--one-outage` pass, 1 of 1 each. 24c85e6 passes 2 of 2, and 8280f62 1 of 1.
- Cause: `merge_replicas` leaves the returned replica as the only one in sync (src/metadata/placement/replica_tracker.cpp:267), although it has only
  shown that it can copy *from* its peers. They cannot finish while it is up, and the last replica in sync is never retired (stripe_planner.cpp:107).
- Workaround: stop the unreachable server (`lose_merge_source`).
- Fix: if the copies of a merge stall, make its source unmerged and retired again.
- Test: `test_mirror_that_returns_with_a_closed_port_blocks_no_commit`.

### 2. `hand_over_to_unreachable_standby` (outage for new clients; CO31). From 41e54bb
- Trigger: one client reaches only a standby, which other clients cannot reach, as when the client runs on the standby's machine and that loses its
  client network. The standby still reaches etcd and the data servers. No other client has a lease, as between two jobs.
- Expected: the next job uses the healthy active server. Got: the standby takes over, and each new client gets `ETIMEDOUT`, for the 60 s that were observed.
- Runs: 2 of 2. The control, 24c85e6 and 8280f62 pass, 1 of 1 each.
- Cause: one waiting client justifies a handover, and its new lease then prevents every further offer (`has_client_with_lease` in
  src/metadata/servers/handover_policy.cpp). The journal states that a leader with one client stays; here the handover itself creates that state.
  If that client makes no call, it takes no lease, and a second handover follows.
- Fix: compare the number of waiting clients with the number of leases, as for data servers.
- Test: `test_standby_that_one_client_reaches_locks_out_no_other`.

## What held

| Script | Runs | Violations |
| --- | --- | --- |
| `../histories/history_recorder.py`, seeds 701 to 705, modes `all`, `servers`, `single` | 5 of 130 s | 0 |
| `../timelines/timeline_recorder.py`, seeds 801 to 805, modes `servers`, `single` | 5 of 130 s | 0 |
| `outage_fuzzer.py`, 2 to 4 data servers, 2 and 3 mirrors | 43, with 129 rounds of 12 open files | 0 |

- The recorders made 128,196 history calls and 61,332 timeline calls under 614 faults.
- The checkers detected 16 of 16 and 11 of 11 planted violations; `history_checker.py --plant` needs a history of mode `single`.
  `outage_fuzzer.py --plant` reported all 12 files.
- `lose_merge_source`, `restart_unreachable_mirror` (also `--failover`), `drain_returned_mirror` (also `--other`) and `connect_to_isolated_leader` pass.

## Leads, from reading

- Find 1 with one outage: a new term takes every syncing replica for unmerged if a server of its stripe has restarted under the writer.
- A waiting client also satisfies an offer for data servers, so while most of those are down, find 2 may affect clients that have leases.
- A client's recall during grace cannot list a soft layout that the client closes before reclaiming it.
- ef1264a, 8471619 and 607f998 were only read, with no scenario of their own. Stopped clocks, power loss and full disks were not injected.
