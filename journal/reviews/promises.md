# promises: finds at commit 855784d

All scripts use the unchanged release build (`LEASEFS_BUILD`) and need root. Causes come from reading the code; no fix was tried.
Each find loses or blocks writes that had returned and were not yet committed. None lost committed data. The machine's load was 70 to 160.

### 1. throttle_pause_revokes_writer.py (broken promise, loss of returned writes; CO8, LB16). New in f882d9f
- Trigger: 32 clients write 1 MiB each through 15 s of congestion. It ends, and then the files are recalled. `operation_timeout` is 30 s.
- Expected: every `close` succeeds. Got: `EIO` for 3 to 9 clients, which sleep on an idle network until they are revoked.
- Runs: 3 of 3; control (no recall) 1 of 1 passed. **8280f62 passes** (1 of 1, and 1 of 1 with 16 clients).
- With default settings (`--default-timeout`: 50 s of congestion, recall during it): 6 and 13 of 32 fail, 2 of 2; its control passed.
  In a run with 16 clients the errors came 18 s after the network had recovered. This form was not run on 8280f62, whose deadline is one lease.
- Without a recall, `close` took up to 25 s after the recovery, and 0.5 s on 8280f62 (8 clients, 1 run each). The 20 mounts of
  `slow_client_uplink_livelock` with a recall of each file lost one file (1 run; none with a queue of 1 s).
- Cause: src/client/links/write_throttle.cpp:50 draws a pause of up to 56 s, and :20 applies it to urgent batches too.
  src/client/session/progress_reporter.cpp:41 counts the client's own pause as a stall.
- Fix: a recall ends the pause, or the pause does not count as a stall.

### 2. replacement_space_not_kept.py (broken promise, loss of returned writes; SP5, CO31). Also in 8280f62
- Trigger: a file of 200 MiB in 6 stripes is opened again for writing and is idle while another client fills the cluster. A write of 4 KiB
  returns, and one data server dies. With `--failover`, the file stays open with 200 MiB uncommitted, and a failover precedes the filling.
- Expected: `close` succeeds; docs/guarantees.md exempts only a second failure and files with one stripe.
  Got: `ETIMEDOUT` after 120 s. After the failover, the servers keep 1.1 MiB for a replacement, and 35.7 MiB in the control.
- Runs: 3 of 3 in each form; control 3 of 3 passed. 8280f62: 1 of 1 in each form.
- Cause: the ledger learns a replica's size only within 1 s of a change (src/data/service/space_monitor.cpp:27). It forgets the sizes with
  the last grant (src/metadata/space/space_ledger.cpp:89) and at a failover.
- Fix: at the first grant and after a takeover, start from the file's estimated size, and ask its servers.

### 3. drain_uses_replacement_space.py (broken promise, loss of returned writes; SP5, CO31). Also in 8280f62
- Trigger: a file has 300 MiB uncommitted on six of seven servers, and the cluster is 68% full. The seventh is drained, with success.
  Then one server dies. No call has got `ENOSPC`.
- Expected: the drain leaves room for a replacement, or is refused. Got: `close` gives `ETIMEDOUT` after 120 s.
- Runs: 3 of 3; control (no drain) 1 of 1 passed. 8280f62: 1 of 1.
- Cause: src/metadata/placement/move_budget.cpp:23 keeps 10% free, and ignores the ledger's `replacement_bytes`.

### 4. drain_copies_from_emptied_mirror.py (broken promise, loss of returned writes; CO30, CO35, CO31). Also in 8280f62
A variant of history find 2, which 4a0e189 claims to fix, and a lead of that tester.
- Trigger: one disk is replaced as documented while files have uncommitted writes, and they write again. Once `degraded_stripe_count` is 0,
  the other servers are drained, one at a time.
- Expected: `close` succeeds. Got: the drain deletes the only copy, and 6 to 8 of 40 closes give `EIO` ("no replica ... has all batches").
- Runs: 3 of 3; control 1 of 1 passed. 8280f62: 1 of 1. Also 3 of 3 with two single-disk servers, one restarted with an empty disk.
- Cause: the emptied replica is at its stripe's version, so it stays in sync and copies nothing before a CONFIRM. `status` counts it, and it
  calls itself complete (src/data/copy/copy_source.cpp:90). The target needs no other source (src/data/copy/copier.cpp:237 and :240).
- Fix: after a new incarnation, the replicas of files with writers need a copy round before they count as complete.

### 5. isolated_repair_target_fails_commit.py (broken promise, loss of returned writes; CO31, LB16). Also in 8280f62
A variant of history find 6, which 3c0df7c claims to fix "for a drain and for a repair".
- Trigger: a mirror dies, and its replacement cannot reach the other mirror. The handle writes *afterwards*. A healthy server is available.
- Expected: another target. Got: `ETIMEDOUT` after 120 s, and `status` shows no problem for the target.
- Runs: 3 of 3. Passed: control (uncommitted writes from before the kill) and `--no-filter`, 1 of 1 each. 8280f62: 1 of 1.
- Cause: only a stalled CONFIRM reports the target (src/client/write/commit.cpp:85). Here the target has acknowledged the batch itself, so
  there is no CONFIRM, and src/metadata/layout/commit_service.cpp:91 refuses the commit until the timeout.
- Fix: the target or the metadata server detects a copy that does not advance.

### 6. isolated_drain_targets_block_commit.py (hang; CO31, LB16). 8280f62 gives `ETIMEDOUT`; the hang is new in 3c0df7c
- Trigger: history find 6 with four new servers behind the wrong firewall rule, and a file of 8 stripes. Both mirrors are up and in sync.
- Expected: the move is given up. Got: `close` has not returned after 250 s, twice `operation_timeout`.
- Runs: 3 of 3; control (one such server) 1 of 1 passed. Three targets and one stripe also passed (1 run).
- Cause: a client can reject two servers per minute (src/metadata/servers/failure_detector.cpp:242), and the drain returns to them when
  that expires. Each new epoch restarts the timeout of CONFIRM, and src/client/write/commit.cpp:134 does not count that time.
- Fix: start no voluntary move while a commit waits for a rejected target, and bound the commit by the time since its last progress.

## What held

`history_recorder.py` and `history_checker.py` extend those of the history tester: files of up to 40 MiB, full clusters, slow links, old disks,
corruption, disk swaps, and the rules `content`, `space` and `continuity`. `--plant` detected 12 of 12 planted violations; `atomic-read`,
`writable-read` and `failed-handle` have no planted case. Five library clients and three processes on two mounts ran in each history.

| Seed | Set-up and faults | Calls | Faults | Violations |
| --- | --- | --- | --- | --- |
| 11 | ext4; power loss, freezes, wipes, several kills, drains, client faults | 63,401 | 57 | 0 |
| 21 | One at a time: kills, pauses, partitions, empty and old disks, slow links, recalls | 35,383 | 48 | 0 |
| 22 | Full under `capacity`; single faults and drains | 19,304 | 47 | 0 |
| 23 | Corruption with scrubs, failovers, drains | 75,047 | 22 | 0 |
| 24 | Full ext4 disks; power loss on all nodes (K1) | 8,964 | 37 | 0 |
| 25 | 128 inodes per disk; single faults | 11,362 | 75 | 0 |
| 26 | Three mirrors; mixed faults | 70,576 | 31 | 0 |
| 27 | Two disks per server, swapped for empty and old ones | 60,909 | 42 | 0 |

- Checked: B1, B3, B5, CO1, CO2, CO10, CO11, CO15 to CO17, CO19, CO20, CO22, CO24, CO26, CO27, CO30, CO31, SP1, SP10. B2 only with `bench recall`.
- `rebuild_fuzzer.py` compared a rebuilt mirror with a model in 117 rounds, after empty and old disks, damaged, shortened and deleted segments,
  and kills during the rebuild. All matched; `--plant` fails.
- Not checked: B6 to B9 at scale, CO6, CO28, CO29, CO40, CO41, CO44, locks, and very wide files (157c2d7 was only read).

## Leads without time

- A client that cannot reach 3 or 4 of 10 servers needs 125 s for 10 MiB, and got `ETIMEDOUT` in 1 of 3 runs. The limit of find 6 again;
  docs/guarantees.md exempts only "most" servers.
- One server behind a link of 0.5 or 2 Mbit/s was never left by a single writer's file: `ETIMEDOUT`, or no return in 200 s. 8280f62 did not
  return in 200 s either.
- `is_progressing` of CONFIRM counts any copy on the server (src/data/service/client_service.cpp:259), so other copies hide an isolated target.
- A required source that returns without the replica satisfies the requirement (src/data/copy/copier.cpp:237) while the other one is down.
- Copies leave granted bytes free, but not granted inodes. On disks below 512 MiB, segments are smaller than the 4 MiB that the ledger assumes.
- A rebalance should use the space for replacements as the drain of find 3 does.

flake8 is not installed here and pip did not supply it, so the scripts were checked only for line length and unused imports.
