# Handover offers delay commits

**Found by** an independent tester, a model. After a handover for a client, commits stalled for 200 ms every 3 s until the term ended.

**Cause.** Such a server [keeps making offers](handover-locks-out-clients.md), and paused the journal for a heartbeat interval after each, so that a standby could append.

**Fix.** While most data servers and a client with a lease reach the server, the pause is 50 ms plus twice the duration of the append. A standby polls etcd every 40 ms.

**Cost.** A standby that is much slower than a busy leader needs the full pause, which only every twentieth offer gets. It then takes over up to a minute later.
These pauses remain until the term ends. They fail no call, and no guarantee bounds the latency of a commit.
Without them, a standby would need another way to announce that it accepts; that was not tried.

**Tests.** `tests/cluster/test_latency_after_handover.py`.
