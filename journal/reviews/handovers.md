# handovers: finds at commit 95def05

Found by an independent tester, a model. Run `scenarios.py NAME` as root, with `LEASEFS_BUILD` and with `../histories` in `PYTHONPATH`.
The tests are in `tests/cluster/test_interrupted_outages.py`. Causes come from reading the code; no fix was tried. 8280f62 was not run.

### 1. refill_mirror (regression of 256eff6; loss of returned writes with an error, and no repair of saved data; CO36)
- Trigger: a mirror's disk is replaced under an open writer, and is in sync again. Later that server pauses until it is down, its peer dies before the
  replacement has copied, and it resumes with every batch.
- Got: it stays `syncing`, and `close` gives `ETIMEDOUT` after 120 s. With `--committed`, saved data has one copy until the idle writer closes.
  With `--remove`, the dead peer is not drained, so `remove` refuses.
- Runs: 3 of 3; a2f51fa 0 of 3; `--control` and `--no-pause` pass.
- Cause: `has_lost_batches` (src/metadata/servers/update_stream.cpp:60) tests "not in sync now", not "never in sync since". By the code it also holds for a server that was added after the open.

### 2. rebalance_to_isolated_target (regression of 359b788; needless copies without end, no loss)
- Trigger: a rebalance, with a new server that reaches no other data server.
- Got: 90 moves of 40 replicas between four balanced servers in 90 s. `rebalance --wait` shows 100% and does not return.
- Runs: 1 of 1, and the test. a2f51fa moves nothing and waits at 0%. The control passes.
- Cause: a stalled move takes any target (src/metadata/placement/file_planner.cpp:318), and is planned again. The postponement has no effect on closed files (repair.cpp:165, :315).

### 3. roll_back_last_mirror (gap in 756d592 and 8f0bfb7; loss of returned writes with an error; CO30, CO35)
- Trigger: the intact mirror stops 0.7 s before the other, which returns first with an old disk.
- Got: the intact replica leaves the placement, `degraded_stripe_count` is 0, and `close` gives `EIO`. docs/design/protocol.md says that it stays.
- Runs: 1 of 1, and the test twice; a2f51fa too. `--control` and `--empty` pass.
- Cause: the last replica in sync stays so at its restart (update_stream.cpp:229), so src/metadata/placement/replica_tracker.cpp:92 records no outage.

### 4. heal_isolated_leader (gap in 1ab0ee9; loss of returned writes with an error; CO31)
- Trigger: the active metadata server reaches only etcd for 12 or 14 s.
- Got: 5 and 4 of 10 clients expire, and `close` gives `EIO`; a2f51fa 10 of 10. If the partition lasts (the control), none does.
- Cause: src/metadata/layout/lease_service.cpp:188 skips expiries but extends no deadline, so clients race with the data servers to reconnect.

### 5. start_live_snapshot (gap in 619fff1; the running server loses its name, no wrong bytes)
- Trigger: a server is started on a copy of a directory that was taken since the owner's last start, and registers first in a new term.
- Runs: 1 of 1, and the test twice; a2f51fa too. The control passes.
- Cause: the copy has the current `last_boot_id` (src/metadata/servers/control_service.cpp:65).

## What held

- `history_recorder.py`: `11 170 servers` (29,992 calls), `12 170 all` (20,765) and `13 100 single` (29,813) had no violation.
- `isolate_leaders_in_turn`, also with `--both`; `drain_at_low_rate`; `rebalance_beside_writer`; `operate_on_retained_replicas --move`.

## Leads with no time

- b6ad20a and 4144eea were only read. RESERVE and the renewal of a ticket name no server.
- Recall deadlines are not postponed on an isolated metadata server.
- A new term drops retained replicas once the restarted server has left the placement. After a drain this lost nothing; other moves were not tried.
- Mixed versions; deferred resyncs of wide files.
