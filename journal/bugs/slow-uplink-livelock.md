# Clients behind one slow uplink saved nothing

**Found by** an independent tester, a model. Twenty mounts behind 20 Mbit/s wrote 4 MiB each. They sent 315 MiB for 160, reported nine healthy
servers, and saved no file. With 30 mounts and a queue of 8 s, leases expired.

**Cause.** Each data server limits only its own link, so 160 transfers shared the uplink, and each needed a minute. A WRITE carries its ticket ahead of its payload,
and the server checks it when the payload is complete, so a transfer that takes longer than a lease is refused. Longer timeouts alone would therefore not have helped.
The repetitions had the same concurrency. Missed PINGs also closed connections that advanced, and a closed socket went on sending.

**Fix.**

- `SendTracker` samples the unacknowledged bytes of a socket that has a payload. A payload that advances is no silence, and one that advances after 2 s shows congestion.
  A dead or paused server or a slow disk does not look like that, whereas the duration of a WRITE would have throttled the client for those too.
- `WriteThrottle` then lowers the number of concurrent WRITEs until one takes 4 s. One per mount would still take 8.4 s here, so a window below 1 inserts pauses.
- A connection whose payload has outlived its ticket is reset, with `SO_LINGER` 0.
- Below about 1.1 Mbit/s even a single batch outlasts its ticket. A WRITE that the throttle runs alone is therefore never reset while it advances,
  and RENEWTICKET gives the server its later tickets on the other connection. Doing that for all WRITEs would keep a deep queue full, which costs leases.
- A congested client reports no unreachable server.

| Case, on one machine | Before | After |
| --- | --- | --- |
| 20 mounts, queue of 50 ms | No file; 315 MiB sent for 160 | All in 108 s; 199 MiB sent; no report |
| 30 mounts, queue of 8 s | A lease expires after 19 s | All in 111 s; 245 MiB sent for 180; no expiry |

The parts were not measured separately, and nothing has run on separate machines.

**Cost.** The first lease of such a burst is wasted, and the pauses leave the link idle at times: one mount saves the same files in 70 s. Each connection with a payload has a timer.

**Open.** Nothing protects renewals and heartbeats from the first burst, in a queue of more than a lease. Only the simulator has shown that, with its unbounded queue.
With TCP, 32 clients on server links of 2 Mbit/s with queues of 20 s had no server marked down, in one run.

**Tests.** `test_clients_behind_one_slow_uplink_save_their_files` and `test_uplink_slower_than_one_batch_per_lease_saves_a_file` in
`tests/cluster/test_slow_paths.py`; `DataServerTest.ExpiredTicketOfWriteCountsWhileItsRenewalIsValid`.
