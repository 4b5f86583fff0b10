# Tester "procedures": the operator's tools (commit a2f51fa)

Found by an independent tester, a model. Run a script as root with `LEASEFS_BUILD`, `LEASEFS_PREVIOUS_BUILD` (8280f62) and
`PYTHONPATH=HARNESS:../growths`. Each find showed in at least two runs, and not with `--control`. The causes come from reading; no fix was tried.
The tests are in tests/cluster/test_operator_procedures.py; find 6 has none, because its fix may be in the manual.

### 1. restore_lists_moved_files_as_lost.py (wrong answer, then loss of saved data by step 5 of the restore; OP18, OP7)
Both mirrors of a stripe have moved since the backup, as after two drains. No other fault. Once all servers are `up`, `fsck` prints
`0 of 2 replicas are in sync and up` for such a file until it is copied back, exactly as for a deleted file, and step 5 says to remove it.
That was 63 and 44 of 96 files of 32 MiB; all their bytes were readable. src/admin/consistency_check.cpp:60 ignores the retired replicas that the
inventory adopts. Idea: inspect those too, and give "no replica" its own text. Step 5 is new; 8280f62 was not run at this size.

### 2. restore_drops_mark_of_lost_tail.py (wrong answer, then loss of the last checkpoint; MT19, MT22, CO26). S10 still shows
After the backup, a mount loses a file's tail or an overwrite (`--overwrite`) and marks it, or crashes (`--crash`). The rename is refused.
After the restore `fsck` passes, `get` returns the short or half-old file, and `mv` replaces the good checkpoint. Only `lost_transaction_count` remains.
src/metadata/state/restoration.cpp:85 lets an abort count only in a file with holes, and nothing rebuilds `unreported_losses`. Not run on 8280f62, which has S10.

### 3. restore_rejects_file_open_during_upgrade.py (loss of saved data, rare; B1, OP18). New code
8280f62 has restored the cluster once. A restored file is open during its last snapshot, and gets its first commit afterwards. After the upgrade, a restore
of a current backup renames both replicas of that stripe to `diverged-*`; reads fail also after `accept-loss`. src/metadata/state/state_files.cpp:93 takes the snapshot's
`next_id` for the first id of the old restore, so `find_missed_restoration` assigns the commit to the lost history (src/metadata/servers/inventory.cpp:146).

### 4. status_misses_batches_of_wide_files.py (wrong answer, then loss of returned writes with `EIO`; OP6, OP27, CO31). 8280f62 too
Disks are removed in turn, each at `up` and `degraded_stripe_count` 0. `close` fails for 3 and 1 of 4 open files with 4,096 stripes.
src/metadata/servers/update_stream.cpp:166 leaves the files beyond `kMaxResyncCost` in sync. By its formula, that is beyond 1 open file of 4,096 stripes,
39 of 800, or 367 of 200; a server without any data has eight times the limit.

### 5. restore_does_not_await_undrained_servers.py (wrong answer; CO26, the second restore table). 8280f62 too
Two servers were drained in the backup, undrained later, and have not started after the restore. `status` shows them as `drained`, `fsck` passes, and
1 MiB of saved data reads as zeros. src/metadata/state/backup.cpp:74 counts them as having reported.

### 6. restore_steps_omit_trash.py (the procedure does not end; step 6 of the restore). New, since `fsck` covers the trash
A trash entry of the backup has expired since. It returns without data for at least 7 days, `leasefs rm` cannot remove it, `fsck` fails, and
`degraded_stripe_count` stays above 0 (that also on 8280f62). Step 5 of docs/operations.md lacks `trash purge --id`; a live file can have the entry's path.

### 7. drain_waits_silently_for_target.py (hang; OP11, OP12). H17 still shows; 8280f62 too
A target of a running drain stops for maintenance. `drain --wait` names no reason and takes no other target (60 s observed, of a period of 1 h).
src/metadata/placement/file_planner.cpp:211 names the server only if no replica is syncing. `--rebalance` shows the same wait with another mirror in
maintenance (src/metadata/placement/rebalancer.cpp:183; not run on 8280f62).

### 8. rebalance_ends_at_target_restart.py (wrong answer, minor; OP12). 8280f62 too
The new server is down for 45 s. `rebalance --wait` exits with 0, and the usage stays at 64, 64, 64, 64 and 0 MiB (src/metadata/placement/rebalancer.cpp:172).

### 9. drain_fails_for_unrelated_problem.py (false error, minor; OP11, OP12). 8280f62 too
A drain only waits for `move_delay`, but `--wait` fails after 5 s with "one of its disks has failed". src/cli/operator_commands.cpp:146 takes any problem for an obstacle.

## What held
The checkers were not tested against planted faults.
- procedure_fuzzer.py, seeds 1, 3 and 4 (both `--upgrade`) and 6 (`--one-mirror`): 102 procedures and 16 restores with kills and pauses, under 6 library writers.
  No wrong byte, failed call or false result of `drain`, `scrub`, `status` or `fsck`. It waits for `degraded_stripe_count` 0 before `fsck`, which avoids find 1.
- Seed 11 with `--upgrade` exited with 1 twice: after two servers were drained and removed, a restore marks an intact sparse file as incomplete. The manual states that.
- policies_through_procedures.py: revocations and a quota through failovers, an upgrade, killed backups and restores, and a new `server.key`.
- 16 runs of `fsck` beside 32 and 200 writers that sync each record passed.

## Leads with no time (from reading only)
- A writer whose batches had not left its machine when etcd was lost leaves no mark or unreported loss after the restore.
- One abort after the backup makes a sparse file incomplete at a restore, also if it was rewritten since.
- After a restore with a lost server, the endless copies of deleted files can use up the repair budget for ten minutes.
- A restore gives every file that was written later the present modification time, which can reorder two checkpoints.
- In find 3, `next_id - 1` can be a live layout, which `make_history_record` then commits.
- Not run: mounts as the fuzzer's load, partitions, full disks, power loss, moved etcd members, 0.1.0.
