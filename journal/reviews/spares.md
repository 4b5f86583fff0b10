# Finds on commit a2f51fa, by an independent tester, a model

Run as root with `LEASEFS_BUILD` and `PYTHONPATH=HARNESS:../growths`. All use unchanged programs, and each `--control` passed once.
Causes come from reading the code; no fix was tried. Each test failed at its intended step with `--runxfail`.

### 1. spare_with_several_disks_has_no_room.py (returned writes lost with an error; SP5, CO31). 7ef138c claims to fix it; 8280f62 fails too
- Three servers have four disks of 64 MiB. A file with one stripe has 41 MiB of uncommitted writes, closed files fill the cluster to 60%, and one mirror is killed.
- `close` gives `ETIMEDOUT` after 120 s (2 of 2, one with a timeout of 30 s). The spare is the emptiest server, with 107 MiB free, but no disk has over 27 MiB.
- Cause: src/metadata/space/space_service.cpp:290 spreads `spare_bytes` over the disks, but src/metadata/placement/file_planner.cpp:288 needs them on one.
- Test: `test_spare_with_several_disks_replaces_a_mirror`.

### 2. idle_open_files_block_writes.py (refusal in plain use; SP4). Regression, from 7ef138c
- Files with one stripe fill 69% of eight servers, or 52% with two racks. One program opens them with `O_RDWR` and writes nothing.
- Another client's new file gets `ENOSPC` after 0 or 1 MiB, while `df` shows 94 or 153 MiB (4 of 4). With `--wide` it succeeds.
- Cause: src/metadata/space/space_ledger.cpp:124 and :132 sum a whole copy of every open file, although one failure needs only the files of one server.
  A spare without room is charged too, and `df` does not show the charge.
- Test: `test_idle_open_files_leave_room_for_other_writers`.

### 3. isolated_commit_never_times_out.py (hang; CO38). Regression since 8280f62; 045d4ee fixes only WRITE
- A sole writer's batches are acknowledged. It loses all data servers, one mirror is drained or killed, and it closes the file.
- No return after 260 s, with a timeout of 120 s, at placement epoch 65 or 67 (2 of 2). The control and 8280f62 fail after 125 s, at epoch 3.
- Cause: src/client/write/commit.cpp:54 gives CONFIRM a new timeout for each placement, and the `continue` at :118 adds nothing to `total_delay`.
- Test: `test_commit_without_data_servers_returns_after_its_timeout`.

### 4. spare_restart_fails_write.py (application error; CO31). Regression, from 7ef138c
- Three servers have 1 GiB and one has 128 MiB. A file with one stripe has 200 MiB. Its spare, which stores nothing, is stopped.
- `write` gives `ENOSPC` within 0.5 s, and calls the empty small server full (3 of 3).
- Cause: src/metadata/space/spare_selector.cpp:29 and :61 replace the spare with a server without room. `resolve_shortage` does not wait for the absent one.
- Test: `test_write_succeeds_while_the_spare_is_stopped`.

### 5. full_spare_blocks_new_servers.py (refusal in plain use; the 5% rule of docs/design/protocol.md). Regression, from 7ef138c
- Two empty servers of 2 GiB join three old ones with about 10 MiB free each. Files of 1 MiB with one stripe are open at once.
- `ENOSPC` after 18 to 30 files, naming an old server that has under 1% of the mirrors' free space (3 of 3).
- Cause: src/metadata/space/spare_selector.cpp:31 compares the demand with `free_bytes`, not with `get_room()`.
- Test: `test_two_new_servers_relieve_a_full_cluster`.

### 6. copied_directory_takes_name.py (a running server is displaced, no loss shown; OP16). 5748429 opens it again; 8280f62 has it too
- A server moves to a new machine with `cp -a` of its directory. The old machine's service keeps restarting, and the metadata server restarts.
- The old machine takes the name, and the running one is refused (2 of 2, at restart 5 and 2).
- Cause: both copies have the `first_boot_id` that src/metadata/servers/control_service.cpp:56 accepts.
- Test: `test_other_copy_of_a_directory_does_not_take_the_name_after_a_failover`.

### 7. undelete_refuses_target_below_deleted_directory.py (minor refusal; docs/reference/sharing.md). Regression since 8280f62; 6bb0c59 fixes a part
- After `rm -r run` (0700) and `mkdir run` (0755), `undelete /run/output/file --to /run/output/file` fails with the advice to use `--to` (3 of 3).
  The manual says that existing directories above the target are not compared.
- Cause: src/admin/undelete.cpp:104 gives the deleted /run/output no `chosen_prefix_length`, so the existing /run is compared.
- Test: `test_undelete_accepts_a_chosen_target_below_a_deleted_directory`.

## Passed
- spare_fuzzer.py with 22 seeds: racks, wide and narrow files, and a failover, restart or rebalance before the kill.
- ../restores/restore_fuzzer.py, seed 901 with `--upgrade`, three restores.
- A write lease on a mapped file, with locks, `close`, resizes, writes, `copy_file_range` and `sendfile`.
- `undelete --to` with trailing slashes, `..`, a link, `/` and mount paths; trash charges with moved and nested quota directories.

## Leads
- The known issue names an `operation_timeout` below 30 s, but a sole writer that reached three servers also failed with 35 s (8 servers, 1 of 2) and 40 s
  (16 servers, 1 of 1). With 24 servers and 120 s it succeeded after 55 s.
- Not run: a delivery that inherits an expired timeout after a long wait on a slow link; find 1 with wide files; three mirrors; `undelete` on a subdirectory mount.

## Changes to existing tests in 6450133..a2f51fa
| Change | Verdict |
| --- | --- |
| `test_write_waits_for_the_release_of_a_removed_file` | Weaker, and recorded as a change. The required size fell from 32 to 8 MiB. The 32 MiB case accepts any `OSError`, also of its set-up or the read. The 8 MiB case still fails on 8280f62 (2 of 2). |
| `flip_byte` in test_disk_replacement.py | As strict: the same bytes are flipped and synced. |
| test_mount_shutdown.py, test_trusted_clients.py, snapshot_test.cpp | Additions only. |
