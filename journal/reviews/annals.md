# annals: one minor find at commit 0ba6e3f

By an independent tester, a model. No committed byte was lost, and no read was wrong. The cause comes from reading the code; no fix was tried.

## 1. `drain --wait` fails after a metadata outage, although nothing blocks the drain

- Promise: docs/reference/commands.md lets it fail only if the drain is blocked for five seconds, and docs/operations.md says that drains continue after a failover.
- How it shows: a drain waits for `move_delay` of an open file, and no server has copied anything yet. All metadata servers are down for 6 s. The command then exits with
  `drain ds1 cannot proceed, with 9.0 MiB remaining: it is connecting`. The data server has kept running, the drain goes on, and a second command succeeds.
- Cause: `wait_until_done` counts the time in which `get_status` blocks towards `kBlockedTimeout`, so one sample with a `problem` and unchanged counters ends it.
  `scrub --wait` checks `term_age_ns` for this reason, and `drain --wait` does not.
- Script: `drain_during_failovers.py outage 8`; it failed after 10 of 14 outages. Controls: `--control`, 0 of 4; `kill`, an ordinary failover, 0 of 12; `--closed-files`, 0 of 10.
- Test: `test_waiting_drain_outlasts_a_metadata_outage` (not strict).

## `status` of a running, draining server during failovers

- After a failover it is `down`, with `it is connecting`, until it has registered, and the drain is not visible in `state`. docs/operations.md permits that. In run 1, with
  17 failovers, 19 of 123 samples showed it. Some server was connecting for at most 3.6 s after a term's first sample, and twice a running one was declared down for under a second.
- It never was `up`, and `drained` never reverted.
- If the other servers are connecting or down, its `problem` says that they `have room for 0 B`, which points at space. This was seen only beside faults of data servers.

## What held

```sh
export LEASEFS_BUILD=BUILD    # As root.
python3 annal_recorder.py 2 240 servers OUTPUT_DIRECTORY data_servers=8 domain_count=4
python3 annal_checker.py OUTPUT_DIRECTORY --plant
```

The recorder extends [histories](histories.md), whose table maps its rules to promises. Six ranks write shared checkpoints of 14 MB, two readers verify older ones,
and bits are flipped on disks. The operator relies on `drain --wait`: it kills the server, usually empties its disk, removes or undrains it, restarts it and rebalances.

| Promise | Rules of `annal_checker.py` |
| --- | --- |
| B1, B3, B9 (small), CO1, CO30, CO35 | `saved-write`, `monotonic-read`, `existence`, also in final reads without one server |
| B4, CO3 | `commit-prefix` |
| CO26, CO27 | `provenance` |
| CO31, CO33 | `continuity` in the modes `single` and `failovers` |
| CO32; drains survive a failover | `term-regression`, `lost-drain`, `drained-regression` |

| Seed | Mode | Settings | History calls | Faults |
| --- | --- | --- | --- | --- |
| 1 | `failovers` | `lease=10s` | 9,084 | 23 |
| 2 | `servers` | `data_servers=8 domain_count=4` | 31,282 | 106 |
| 3 | `all` | `client.operation_timeout=2s client.write_buffer=128KiB` | 25,116 | 171 |
| 4 | `all` | `mirrors=3 snapshot_entries=30 failure_timeout=700ms` | 26,127 | 160 |
| 5 | `all` | `lease=2s client.operation_timeout=1s repair_delay=0s move_delay=0s` | 42,721 | 157 |
| 6 | `single` | `lease=10s repair_delay=30s move_delay=5s snapshot_entries=100000 io_threads=2` | 60,477 | 45 |
| 7 | `servers` | `mirrors=1` | 20,959 | 101 |
| 8 | `servers` | `drain_count=2` | 28,395 | 80 |
| 9 | `all` | `drain_count=2 data_servers=5 lease=10s move_delay=0s` | 27,263 | 136 |

These runs also had 4,246 saved parts of checkpoints, 102 drained servers, 741 ticket replays and 13,305 samples of `status`, at a load average of 50 to 240.
Two runs reported something that the documents permit:

- Run 3: a read saw a prefix of a library write that ran for 115 ms. docs/reference/library.md allows that split from 100 ms on, and the checker does not.
- Run 5: `fsck` listed two temporary files as incomplete. Their `close` had failed with `ETIMEDOUT`.

The checkers detected 9 of 9 and 16 of 16 planted violations. One run of each of these earlier checks reported nothing: `history_recorder.py`, `timeline_recorder.py`,
`chronicle_recorder.py` and `ledger_recorder.py` (power loss, mappings, quotas), with 150,867 calls and 333 faults; `loss_model.py 3`, `loss_model_fuzzer.py 43 pause 3`,
`outage_fuzzer.py 1043 4 4 2` and `failover_with_many_layouts.py`.

## Leads

- By reading, `move_deadlines_` is not journaled, so failovers that are less than `move_delay` apart keep a drain from ever moving an open file.
- By reading, find 1 also needs no idle cluster if the draining server is the last to send a heartbeat, because the sum of copied bytes is then unchanged.
- Not checked: B6 and B9 at scale, CO6, CO18, CO28, CO29, CO38, CO40, CO41, full clusters, restores.
