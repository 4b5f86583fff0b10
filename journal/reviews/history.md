# history (second round): finds at commit 8280f62

Scripts are in this directory and need root. All use the unchanged release build (`LEASEFS_BUILD`).
Causes come from reading the code; no fix was tried.

### 1. recall_during_drain_revokes_writer.py (broken promise, loss of returned writes; CO8, CO31, LB16, B9)
- Trigger: no fault. A library handle has 600 MiB of uncommitted writes, all durable on both mirrors. The operator drains
  one of its servers. While the new replica copies, the operator recalls the file, or another client reads it on a
  writable handle (`--reader`). The copy must outlast one lease: the script limits loopback to 400 Mbit/s, which would
  correspond to about 1.3 GB on a stripe's replica at 1 Gbit/s. `move_delay` is 1 s, to save time.
- Expected: the recall waits, and `close` succeeds. Got: after 10 s the healthy holder is revoked, `close` gives `EIO`,
  and the file is empty.
- Runs: 3 of 3 with `recall`, 1 of 1 with `--reader`. Passed: `--control` (drain without recall; `close` takes 13 s)
  and `--no-drain`, 1 of 1 each.
- Cause: the commit needs CONFIRM from the syncing replica (src/client/write/commit.cpp:30), which waits for the copy of
  the uncommitted batches. src/metadata/layout/recalls.cpp:136 extends the deadline only if a stripe has too few replicas
  in sync, and during a drain or rebalance it has a full set. O3 has the same deadline, but needs a partition, and the fix
  proposed there (a holder's report) does not cover this.
- Fix: also extend the deadline while a syncing replica of the file advances, or let the holder report progress.

### 2. two_restarts_delete_uncommitted_batches.py (broken promise, loss of returned writes; LB16, CO35 / I8)
- Trigger: a handle has 300 MiB of uncommitted writes, durable on both mirrors. One mirror is killed; the other is killed
  while the replacement copies from it. Both return after 3 s with intact disks. Default settings. These are two faults,
  but no disk is lost, so limit X1 (a second server *lost*) does not describe it.
- Expected: the calls are delayed, and `close` succeeds, as it does when both are killed at the same time.
  Got: both new replicas come into sync with 0 to 27 of 300 MiB, `status` is healthy, the two intact replicas are deleted
  at their return, and `close` gives `EIO` ("no replica of stripe 0 has all 300 batches"). Committed data is not affected.
- Runs: 3 of 3; control 1 of 1 passed.
- Cause: src/data/copy/copier.cpp:46 sets `has_enough_sources` when no uncopied peer is up, so a replica that has copied
  from nobody reports itself complete (src/data/replica/replica.cpp:330). That defeats the guard for the last in-sync
  replica (src/metadata/placement/stripe_planner.cpp:91), and :98 then removes the only holders.
- Fix: while the file has writers, a replica is complete only after it has copied the batches of a complete peer; or keep
  the retired replicas until the layouts that were open at the change have committed or ended.

### 3. open_writer_ignores_new_quota.py (broken promise; SP10, SP11)
- Trigger: no fault. An empty file that is open for writing on a mount is renamed into a directory with a limit of 1 MiB.
  All writes start after the rename has returned.
- Expected: `EDQUOT` after 1 MiB. Got: 100 to 189 MiB are accepted and committed. docs/reference/sharing.md exempts only writes that
  had returned before the file entered the quota. Any user can repeat it while the directory is below its limit.
- Runs: 3 of 3 (9 of 9 files); control (2 s pause) 1 of 1 passed. `quota set` on an open file's directory (`--set`) held.
- Cause: src/metadata/quota/quota_grants.cpp:80 only notes the layout as invalid. SPACERECALL is sent by the maintenance
  loop, up to 500 ms later (src/metadata/active_service.cpp:202), and the client's allowance is unlimited until then.
  `chown` to a user with a limit of 4 MiB accepted 18 MiB (1 run, not in the script).
- Fix: send the recall with the rename or `chown`, and reply only when the writers have answered or their leases ended.

### 4. overwrites_after_extension_pass_quota.py (broken promise, minor; SP10, SP16)
- Trigger: no fault. A 4 MiB file without holes is open for writing under a limit of 8 MiB. Another mount extends it with
  `truncate`. The writer then overwrites its first 4 MiB and syncs, up to 20 times. The first random history passed a limit
  in what is probably the same way.
- Expected: usage of at most 8 MiB; docs/reference/sharing.md allows more only if "the same commit also creates the hole" (X31 words
  this more widely). Got: 24 to 36 MiB are charged for 4 MiB of data; 84 MiB in a variant without `fsync`.
- Runs: 3 of 3; control (open after the extension) 1 of 1 passed.
- Cause: the client treats overwrites below `allocated_end` as free until the epoch changes
  (src/client/write/quota_allowance.h, compute_requirement). Growth changes no epoch, and src/metadata/state/allocation.h:18
  then counts each overwritten byte as filling the hole.
- Fix: report the bytes below `allocated_end` as overwrites in LAYOUTCOMMIT, and do not add them to the usage.

### 5. replaced_server_returns_without_listing.py (wrong answer, then loss of saved data; CO30, CO1, I9)
- Trigger: ds0 hangs (SIGSTOP), and the operator starts a replacement with its name and an empty directory at another
  address. Twelve files are written and closed. The old process resumes, is refused, and keeps retrying. When the
  replacement is stopped with SIGTERM, as for a restart, the old process takes the name back. After `status` has shown no
  degraded stripe, ds1 restarts with an empty disk.
- Expected: ds0 copies what it lacks, and every file is readable. Got: 20 s later ds0 is `up` with 5 to 9 replicas, 0 bytes
  used and `degraded_stripe_count` 0 (`fsck` does exit with 1). After the one disk loss, 4 to 6 of 12 closed files give `EIO`.
  The replacement's directory still has their bytes, but the cluster no longer uses it.
- Runs: 4 of 4; control (the old process is restarted on its old disk instead of resumed) 2 of 2 passed.
- Cause: the same line as S11, whose tester found no trigger without a restore. src/metadata/servers/control_service.cpp:74
  lists replicas only if the server asks, and a process that has had one listing never asks again
  (src/data/service/control_loop.cpp:84), although src/metadata/servers/data_servers.cpp:89 gives it a new incarnation.
- Fix: whenever the incarnation changes, force a listing and keep the server unready until it has reported. A fix of S11 that
  looks only at the restore id would miss this.

### 6. isolated_drain_target_fails_commit.py (broken promise, loss of returned writes; CO31, LB16)
- Trigger: a handle has 8 MiB of uncommitted writes on two healthy mirrors, and one is drained. The target reaches the
  metadata server and is reachable for clients, but cannot connect to the two mirrors (as behind a wrong firewall rule on a
  new server). Another healthy server is available. `operation_timeout` is 30 s and `move_delay` 1 s, to save time.
- Expected: another target, or the move is given up, and `close` succeeds. Got: `close` gives `ETIMEDOUT`, although both
  mirrors are in sync, up and hold the writes. `status` shows no problem for any server.
- Runs: 3 of 3; control (no packet filter) 1 of 1 passed. With the default timeout of 120 s: 1 of 1.
- Cause: a commit needs every writable replica (src/client/write/commit.cpp:30). The target's CONFIRM gives `kNotReady`
  (src/data/replica/replica.cpp:270), which the client does not report (src/client/session/retry.cpp:38), and
  src/metadata/placement/file_planner.cpp:83 has no state for a copy that does not advance. By that code, a repair with
  such a target would not finish either (not run).
- Fix: a replica whose copy rounds keep failing reports itself as failed, so that the planner retires it.

### 7. recall_on_slow_link_revokes_writer.py (broken promise, loss of returned writes; CO8, LB16)
- Trigger: no fault, default settings, a slow link (50 Mbit/s on loopback). A library client writes 64 MiB in pieces of
  256 KiB across 85 stripes. After the calls have returned, another client reads 4 bytes on a writable handle.
- Expected: the read waits for the transfer, and `close` succeeds. Got: the holder, which renews its lease and is sending,
  is revoked after 10 s, and `close` gives `EIO`. docs/design/protocol.md does state the deadline of one lease, but
  docs/guarantees.md lists this loss only for a client that is paused, cut off or cannot reach most servers.
- Runs: 3 of 3; control (no read; `close` succeeds after 30 s) 1 of 1 passed. At 100 Mbit/s it held in 2 of 2 runs, with
  less than a second to spare. Unlike O1 and O2, there is no livelock, and the lease does not expire.
- Cause: the deadline of find 1 (src/metadata/layout/recalls.cpp:145), which ignores the holder's progress. Partial batches
  may take half of `write_buffer`, whatever the link carries (src/client/write/write_buffer.cpp:68).
- Fix: extend the deadline while the holder reports acknowledged batches. With CONFIRM's `is_progressing` included, that
  would also cover find 1.

### 8. long_partition_repeats_unlink.py (loss of saved data, with a non-default setting; CO24, CO25, CO4)
- Trigger: a library client with `operation_timeout = "1h"` is cut off just after the metadata server has executed its
  `unlink`. Another client saves a new file under that name. The partition ends after 630 s. The script takes 11 minutes.
- Expected: the new file stays. Got: the one call is executed a second time, removes the new file, and returns success.
  docs/design/protocol.md says that outcomes outlive the lease by ten minutes, but no document limits `operation_timeout`. With
  the default of 120 s the call should time out first (not run).
- Runs: 2 of 2; control (a partition of 30 s, which also ends the lease) 1 of 1 passed.
- Cause: for a client that it has forgotten, the server answers `kExpired` (src/metadata/sessions.cpp:78), which also means
  "not executed". src/client/session/session_state.h:58 then resends the request under a new lease. Renames and truncates
  take similar paths (not run).
- Fix: a distinct error for a forgotten client, on which a request that was already sent fails with `ETIMEDOUT`.

## What held

`history_recorder.py` runs 5 library clients and 3 processes on 2 mounts against 6 data servers, 3 metadata servers and
3 etcd members, with a lease of 5 s. `history_checker.py` checks the record. With `--plant` it detected 9 of 9 planted
violations; its rules `atomic-read`, `writable-read` and `failed-handle` have no planted case.

| Seed | Mirrors | Disks | Calls | Faults | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | 2 | ext4 | 35,185 | 25 | Usage 17 kB above a quota; see find 4. Later runs write no files with holes under the quota |
| 2 | 3 | XFS | 65,469 | 55 | No violation |
| 3 | 2 | shared | 108,254 | 78 | No violation; `EIO` only after a client's lease had ended |
| 4 | 2 | ext4 | 86,396 | 51 | The same |
| 5 | 3 | ext4 | 91,685 | 68 | No violation |
| 6 | 2 | XFS | 85,204 | 47 | No violation |

- Faults: power loss on all servers and etcd (26) or on some (22), etcd quorum loss (23), etcd partitions (13), wiped disks
  (40; two at once with three mirrors), frozen disks (18), several staggered kills (31), drains with a second fault (47),
  killed and paused library clients (33), other kills, pauses and partitions (58), and recalls (13).
- Power loss is a shutdown of a file system on a loop device. It tears no block and keeps completed `O_DIRECT` writes.
- Checked: B1, B3, B5, CO1, CO2, CO10, CO11, CO15 to CO17, CO19, CO20, CO22, CO24, CO26, CO30, SP10. In part: B4, CO3, CO13.
- Fencing (B2, CO5) was checked only with the product's `bench recall`, during the faults of seeds 2 to 6. 468 runs
  passed. The others failed beside a fault, and none reported an accepted ticket. Tickets after an eviction or an expiry
  were not replayed.
- `quorum_loss_times_out_calls.py` (CO39, CO23, CO33) holds: 12 kinds of call time out, and idle handles keep their writes
  and locks. On a mount, `stat` took 2 and `fsync` and `close` nearly 3 times `operation_timeout`.
- `model_fuzzer.py 1 50` holds: exact contents under overwrites, truncates, power loss with `direct_writes = false`, and wipes.
- `metadata_fuzzer.py 2 15` holds (SP16, SP18). An earlier run saw one inode fewer after a restart; it did not yet wait
  for layouts and grace to end, so that was probably a removed file that was still retained.
- Quotas held after a truncate by either client, a failover and a recall, and for appenders and removed files (1 run each).
- O8 did not show with three writers and a paused rack either (1 run).

## Leads without time

- Find 2 may need less: a mirror that restarts with an empty disk before it is retired, or loses one of several disks,
  stays in sync while its stripe is at version 0. Once it has a new batch, a drain's target takes it for a complete source
  (src/data/copy/copier.cpp:222).
- The source of find 2 need not die: being marked down under the load of the copy should suffice.
- In find 5's set-up, the replacement acknowledges fences for the name while the old process may still accept tickets (B2).
- `rename` and `chown` check a quota without the grants of its writers (src/metadata/quota/quota_checks.cpp:21).
- A recall waits for an admitted append, which cannot be split and may wait for buffer space that another file holds
  (src/client/write/writer.cpp:249).
- Not checked: B6 to B9 at scale, CO6, CO28, CO29, CO38, CO40, CO41, CO44, stamp leases, and locks under load.
