# Tester "inventories" (commit d2d6488)

Run as root with `LEASEFS_BUILD` and `PYTHONPATH=HARNESS`; `--previous` needs `LEASEFS_PREVIOUS_BUILD` (8280f62).
All use unchanged programs. No fix was tried. Causes come from reading the code, that of 1 also from stack samples. The load average was 20 to 95.

### 1. restart_with_wide_file_deposes_leaders.py (hang of the cluster, loss of returned writes; CO31). New, from 58bbed2; a9e3fc4 does not prevent it
- Trigger: one file of 4,096 stripes is open for writing on 4 data servers, and one of them gets an ordinary restart.
- Expected: healthy at once (8280f62: 0.2 s). Got: a failover about every second, 114 to 163 in a run, and `close` gives `ETIMEDOUT` (2 of 3 runs that waited for it).
- Runs: 3 of 3 (1 or 3 files). An earlier script showed the loop in 1 of 2 runs, and in the other one restart took 33 s. Control and 8280f62 pass, 1 of 1 each.
- Also 1 of 1 each: 6 files of 2,048 stripes (24 failovers in 47 s), 80 of 512 (7 in 44 s; 8280f62 passes), 600 of 128 (5 in 37 s). None was healthy by then, and each
  ended with status 2, because the closes passed the script's timeout. The script now closes only the first handle; that edit was not run.
  One file of 2,048 stripes passes, as do 1,500 files of 1 to 4.
- Cause: update_stream.cpp `resync_written_files` paces only the change to SYNCING. The way back is not paced: src/metadata/servers/control_service.cpp:124 handles all reports
  of a heartbeat at once, placement/replica_tracker.cpp:76 writes one record for each, and each costs a pass over the file (space/space_ledger.cpp:122-132, in 4 of 4 samples).
  The leader loses its lease before the records are durable, and its successor gets the same reports (inferred).
- Fix: one record for each file and heartbeat, and a limit on the work of a heartbeat.

### 2. growth_makes_inventory_reject_replicas.py (loss of saved data; B1, CO1). New, from b159a3d; a variant of restores find 1
- Trigger: after a restore, a file is extended by `ftruncate` or (`--fallocate`) `fallocate`. A second restore from a current backup follows.
- Expected: the saved bytes. Got: all 6 current replicas become `diverged-*`, and reads fail even after `accept-loss`.
- With `--disk` there is no second restore, only a disk that was out during the first one and returns: that server's replicas are set aside and the file is incomplete until `accept-loss`.
- Runs: 2 of 2, `--fallocate` 1 of 1, `--disk` 2 of 2. Both controls and 8280f62 pass, 1 of 1 each.
- Cause: the growth record (src/metadata/state/state_files.cpp:233) raises each stripe's version with epoch 0 and no layout id. `find_missed_restoration`
  (restoration.cpp:135) thus takes the replica for one of the lost history, and servers/inventory.cpp:133-145 rejects it.
- Fix: let `fork_file` always add its abort record, or let the growth record identify its history.

### 3. sparse_file_reserves_all_space.py, restored_sparse_file_reserves_all_space.py (false `ENOSPC`, also for other files; SP4, SP6). New, from f1a348e
- Trigger, plain use: a sparse file of 8 GiB has 8 MiB of data, overwritten 150 times, and is opened again and written. Each server uses 4 of 256 MiB.
  Second script: a sparse file of 16 TiB is written once after the backup, restored, and written, with 70 GiB available.
- Expected: writes succeed. Got: `ENOSPC` for 4 KiB to that file, and for another new file: "243.9 MiB free, of which 243.9 MiB are kept for replacing".
- Runs: 2 of 2 each. Controls and 8280f62 pass, 1 of 1 each. The second form passed twice without its pause of 8 s after the restore.
- Cause: src/metadata/space/space_ledger.cpp:164 reserves `estimate_replica_bytes`, in which overwrites count as data, and a restore drops all holes (restoration.cpp:223).
  No write succeeds, so no heartbeat corrects the estimate.
- Fix: limit it by the server's `used_bytes`, as `FilePlanner::estimate_copy_bytes` does, and ask the servers for the sizes.

### 4. restore_revives_lost_range_after_growth.py (false error; the restore table in docs/operations.md). Minor; from b159a3d; not run on 8280f62
- Trigger: a file is incomplete in the backup, and is then fully rewritten with `O_TRUNC`, `ftruncate` and writes. A restore follows.
- Expected: the saved bytes. Got: the file is incomplete again, and `get` refuses it.
- Runs: 3 of 3, and one failed set-up (see the leads). The control passes, 1 of 1.
- Cause: the growth overwrites `truncate_size` (src/data/replica/replica_state.cpp:109), so restoration.cpp:76 clips the lost ranges to 4 MiB and not to 0.

## What held (one run each)
- ../promises/history_recorder.py `--single`, 200 s: 53,100 calls, 30 faults (kill, pause, wipe, drain, recall), no violation.
- ../restores/restore_fuzzer.py `--upgrade`, 200 s: 10 restores, no violation.
- All data servers killed and one left down, with an open file. Rolling restarts with 1,500 open files, and with open files on a full cluster.

## Leads with no time
- Once, a mount that had been paused beyond its lease did not exit within 30 s of a successful `fusermount3 -u` (script 4; no log was kept).
- A restore after a mere growth should also drop the file's holes, and so charge its whole size to quotas.
- Only read: the etcd start check, the stall detector, `LostStripeMarker`, and the reuse of copied extents. No upgrade was run with open wide files.
- flake8 is not installed; only the line length was checked.
