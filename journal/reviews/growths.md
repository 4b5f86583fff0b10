# Tester "growths" (commit d351bee)

Run as root with `LEASEFS_BUILD` and `PYTHONPATH=HARNESS`; find 3 also needs `LEASEFS_PREVIOUS_BUILD` (8280f62).
All use unchanged programs. Causes come from reading the code; no fix was tried. The load average was 40 to 120.
`tests/test_open_growths.py` has one expected failure per find. Those of 1 and 2 take about 60 s, because the last resort starts after 30 s;
that of 3 needs `make releases`. Each failed on its last assertion with `--runxfail`; that of 1 passes on 8280f62.

### 1. isolated_writer_never_times_out.py (hang; CO38, `operation_timeout`). Regression, from 414cfa9
- Trigger, default settings: a file's only writer loses all data servers (packets dropped), keeps the metadata server, writes 8 MiB and closes.
- Expected: `ETIMEDOUT` after about 120 s (docs/design/protocol.md: calls wait "up to `operation_timeout`"). Got: **no return after 300 s**.
  The file's committed data keeps moving among healthy servers (placement epoch 58 or 59), although the client reaches no target.
- Runs: 3 of 3 with 16 servers; 2 of 3 with 6 (the other failed at 131 s). With a timeout of 40 s: 85 s with 16 servers, 46 s with 6.
  The control (a second writer) and 8280f62 fail after 125 s with epoch 1, 2 of 2 each.
- Cause: src/metadata/servers/failure_detector.cpp:207 applies the last resort even if the client reaches no server, and rejections expire after a minute.
  Each move replaces the batch's deliveries, and each new delivery gets a new timeout (src/client/write/batch_sender.cpp:161).
- Fix: one deadline per batch, which only an acknowledgement extends, and no last resort if no server answers the client's sample.

### 2. last_resort_ignores_narrow_write.py (broken promise, loss of returned writes with an error). 414cfa9 claims to fix it; 8280f62 fails too
- Trigger, default settings: a sole writer reaches 3 of 8 servers (packets dropped), and writes to one stripe whose mirrors it cannot reach.
- Expected: the file leaves those servers after 30 s (docs/guarantees.md, Limits; docs/design/protocol.md). Got: `ETIMEDOUT` after 125 s.
- Runs: 3 of 3, and 5 of 5 in variants (4 KiB to 8 MiB, one-stripe files, 16 servers). The control (8 stripes written) passes after 43 s, as does
  a firewall that rejects instead of dropping; 1 of 1 each.
- Cause: with at most two silent servers the client reports suspicions. Each report takes 1 s in `detect_isolation` and then holds `reported_servers_`
  for 0.5 s, so src/client/session/fault_reporter.cpp:13 drops the failure report that follows the fourth missed PING. The metadata server gets two
  LAYOUT_ERRORs per server every 5 s (measured), both suspicions (inferred), which failure_detector.cpp:207 does not count.
- Fix: do not let a running suspicion suppress a failure report. Fix 1 with it, because narrow writes will then get that hang too.

### 3. growth_during_upgrade_rejects_replicas.py (loss of saved data; B1, CO1). New; a rare variant of inventories find 2, which 23275a7 claims to fix
- Trigger: 8280f62 has restored a cluster once. In the rolling upgrade, after the metadata servers and before the data servers, a file is extended
  with `ftruncate`, and its replicas write a manifest (at 64 log entries). The file gets no commit before a restore from a current backup.
- Expected: the saved bytes. Got: all its replicas become `diverged-*`, and reads fail even after `accept-loss`.
- Runs: 2 of 2 (5 and 1 of 10 files), and 2 of 2 with 66 growths of one file. The control (growth after the upgrade) passes, 1 of 1 in each form.
  Without a manifest it passes, 3 of 3, because the upgraded server replays the record.
- Cause: an old data server's summary has no `growth_generation`, so src/metadata/state/restoration.cpp:144 takes the replica for one of the lost
  history. A copy between old servers should drop the field too (not run).
- Fix: let `fork_file` always add its abort record, which old servers keep.

## What held (one run each; the checkers were not tested against planted faults)
- ../promises/history_recorder.py, seed 71, 170 s: 43,625 calls and 34 faults (kill, pause, partition, failover, wipe, old disk, drain, recall,
  slow links, client faults), no violation. It has no rules for locks, clocks or B6 to B9, and `--single` (continuity) was off.
- 17 restores of 30 files with random growths, shrinks and writes, older backups, late, wiped and drained servers: all bytes and sizes matched.
- Open files of 4,096 stripes (1 and 256 MiB) and 80 of 512, through restarts, wipes and kills, and drains of the former: no failover.
- A sparse, often overwritten file, opened 344 times on a 58% full cluster beside another writer: no `ENOSPC`.
- A client without any data server for 45 and 100 s: `close` succeeds at once afterwards. One server at 0.5 Mbit/s is left in 10 s.

## Leads with no time
- With two servers at 0.5 Mbit/s the file leaves neither, and 24 MiB were not saved after 150 s; the same on 8280f62.
- After an outage of 45 s, find 1 left a file of 4 stripes on two servers. `adopt_placement` then keeps no replacement space for it.
- Find 1 on a mount, with many files, or with a file of 1 GiB.
- A sparse file that is reopened while its data servers still run 8280f62 should reserve their `used_bytes`.
- Not tested: ticket renewal beyond the slow-link runs, drains against the replacement space (16360ad), and aeb749b.
