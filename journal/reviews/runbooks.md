# Tester "runbooks": the operator's tools and the commands (commit 24c85e6)

Found by an independent tester, a model. Each reproducer is a test in tests/cluster on unchanged programs; `--runxfail -k NAME` shows it.
Its first parameter is the control. Each find showed in 3 of 3 runs, and each control passed in them. The causes come from reading; no fix was tried.

## Zeros without an error

### 1. test_put_replaces_no_file_by_the_holes_of_a_crashed_writer (MT22, CO26)
A writer crashes and leaves a hole. `get`, `mv` and `cp` refuse the file. `leasefs put MOUNT/new /checkpoint` exits with 0, and replaces the good checkpoint by an
unmarked copy with 1 MiB of zeros. `seek_local_data` (src/admin/transfer.cpp:46) ignores every error of `SEEK_DATA` but `ENXIO`, and falls back to plain reads,
which are a known issue. Idea: fall back only for `EINVAL`. 8280f62 has no unreported losses.

### 2. test_restore_keeps_the_mark_of_lost_stores (MT19, CO26). 8280f62 too
After the backup, a mapping's write-back fails at a quota, and the mount marks the file. After a restore, `get` returns 4 MiB of zeros.
`report_lost_writes` (src/client/session/open_file.cpp:234) aborts no layout, and a restore rebuilds later marks only from abort records.

### 3. test_inventory_keeps_the_mark_of_a_mount (MT19, CO26). A regression: 8280f62 passes
A paused mount outlives a restore, although step 1 says to stop it, and marks its lost write before the file's mirrors have reported. Their inventory erases the mark,
and the report has already ended the unreported loss. `compute_restored_view` (src/metadata/state/restoration.cpp:53) starts from the backup's lost ranges,
which `set_lost_ranges` does not update. A second restore erases it too, from a backup that has the mark (one run, without a test).

### 4. test_restore_after_a_disk_replacement_returns_no_zeros, test_repeated_restore_keeps_the_mark_of_a_lost_stripe (CO26). 8280f62 too
A stripe gets its first data after the backup, and then loses all its disks. If they are replaced before the restore (shown with one mirror), or the restore is
repeated (shown with two), the error turns into zeros, and `fsck` passes. `select_inventory_state` (src/metadata/servers/data_servers.cpp:100) recognizes a new disk
only at its first registration. Idea: compare `first_boot_id` with that of the backup.

## Wrong results

### 5. test_rebalance_fills_a_new_server_of_an_existing_rack (OP12). Plain use; 8280f62 too
With two racks and two mirrors, `rebalance --wait` exits with 0 at 300, 301, 298, 299 and 2 replicas. `find_move` (src/metadata/placement/rebalancer.cpp:110) tries
only the fuller mirror as the source. That is soon the one in the other rack, which cannot move to the new server.

### 6. test_rebalance_keeps_replicas_on_the_servers_of_a_sparse_file (OP12). Plain use; 8280f62 too
1 MiB of a sparse file is overwritten 100 times. A rebalance turns an even cluster into 1, 100, 99 and 2 replicas. One write between a backup and its restore has the
same effect (one run). `Balance` (rebalancer.cpp:34) uses `estimated_bytes`, which counts overwrites and restored holes, without the limit of `used_bytes`.

### 7. test_restore_keeps_the_order_of_modification_times (not in the restore table). A regression: 8280f62 passes this case
Two checkpoints are rewritten alternately. After a restore, `ls -t` shows the older one first, although the backup and the lost state agree on the order.
`adopt_replica` (restoration.cpp:242) sets the present time in the order of the inventory. The replicas store no wall time, so the backup's times can be wrong too.

### 8. test_rebalance_fills_a_server_that_a_client_could_not_reach (OP12). 8280f62 too
One client could not reach the new server for some seconds. After that partition, `rebalance --wait` exits with 0 and leaves the server empty.
rebalancer.cpp:41 skips a suspected target, and `is_awaited` does not wait for it.

### 9. test_drain_that_does_not_fit_its_rack_copies_nothing (OP11). 8280f62 too
With two racks, a drain that does not fit fills the rack's other server to its reserve before it fails. A `put` of 40 MiB then gave `ENOSPC` (one run).
`check_drain_space` (src/metadata/placement/move_budget.cpp) also sums the room of the other rack.

## Procedures that do not end

### 10. test_fsck_ignores_a_stale_replica_with_untrimmed_records (step 5 of the restore). The fix 0aa0e93 is incomplete
A mirror misses a commit, the backup still has that record, and the file is deleted later. `fsck` says `data is stored on`, for which the manual says to wait (20 s observed), but reads fail.
src/admin/consistency_check.cpp:54 accepts a replica at the trimmed version, although it lacks the batches of the later records. 8280f62 has neither text.

### 11. test_drain_after_a_disk_replacement_finishes_or_names_its_obstacle (OP11). 8280f62 too
A file with one mirror has lost its disk. `drain --wait` of that server neither ends nor gives a reason (30 s observed), and `status` shows no problem.
`describe_drain_obstacle` (src/metadata/status_service.cpp) has no case for a copy without a source.

### 12. test_drain_during_a_rebalance_finishes_or_names_its_obstacle (OP10, OP11). 8280f62 too
One target of a rebalance reaches no other data server. That the rebalance waits is a known issue. But the drain of another server then moves nothing, and neither
`--wait` nor `status` gives a reason (100 s observed). The stalled moves, which d4eb5de keeps, fill `all_copies_` (src/metadata/placement/repair.cpp).
By the code, that lasts for `kCopyAccountingTimeout`, ten minutes. A drain that shares stripes with the stalled moves finishes.

## What held
The checkers were not tested against planted faults.
- restore_model_fuzzer.py, seeds 1 to 3 and 6 to 8, with combinations of `--aborts`, `--racks` and `--late`: 57 restores of 40 files. No wrong byte or size, no
  overstated hole count, and no mark without an abort.
- rotation_fuzzer.py, seeds 1 (`--release=abdb37c`), 2 and 4 (`--release=8280f62`): 2,148 checkpoints through mounts and commands, during rolling upgrades, drains,
  rebalances, scrubs and disk replacements with kills, pauses and partitions. No failed call or wrong byte. For seeds 2 and 4, the trash and the quota were exact.
- 28 commands of this commit on both releases, and the reverse: only features that 0.1.0 lacks failed, each with an error.
- Four restores at the metadata limit of an etcd of 32 MiB. A drain names a rebalance target that is in maintenance. Removing a `--rate` of 1K.
- rotation_fuzzer.py `--reconfigure`, seeds 5 to 7: 2,437 checkpoints with exchanged addresses, added and removed disks, and emptied etcd members. No violation, and so
  no find in b6ad20a or 4144eea.
- Revoked client and operator keys and root squash, through a failover and a restore (one run).

## Leads
- restore_model_fuzzer.py exits with 1 for seeds 4 (`--release=abdb37c`) and 5 (`--release=8280f62`): a restore undoes a growth that the earlier release made after the
  backup. The restore table covers that, as a truncate that no replica had saved.
- From reading only:
  - A mount that outlives a restore can mark a file that has been rewritten since.
  - A restore undoes a `chmod 600`, and keeps the bytes that were written after it.
  - `extend_trash_retention` leaves `expiry_cluster_time`, so after a restore the wall clock alone expires entries.
  - Find 5 should also show with three racks and three mirrors.
- Not run: moved or damaged etcd members, restores with several disks per server, and power loss.
