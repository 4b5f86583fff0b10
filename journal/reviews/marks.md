# Tester "marks": restore, fsck, drain and rebalance (commit 95def05)

Found by an independent tester, a model. Run `check_scenario.py SCENARIO [--control]` as root with `LEASEFS_BINARY` and `PYTHONPATH=tests`.
Each find showed at least twice, by script or test, and not with `--control`. The causes come from reading; no fix was tried.
The tests are in tests/cluster/test_restore_marks.py and test_repeated_rebalance.py. A regression is one since a2f51fa.

### 1. mark_beyond_backup_size (wrong answer; CO26). a2f51fa and 8280f62 too
The backup is taken between a mount's abort and its mark, and another writer then extends the file. The lost bytes give `EIO` before the restore, and zeros after it.
An overwrite of the header clears the mark; `get` and `fsck` then pass. src/metadata/state/backup.cpp:34 marks only up to the size in the backup,
and src/metadata/servers/inventory.cpp:56 ignores an abort from before the backup.

### 2. killed_process, rewritten_file (saved files are refused until `accept-loss`). Regression
SIGTERM or SIGKILL ends a process that has a file open for writing on a healthy mount, even without a write. The file has no mark or unreported loss.
After a restore, all of it gives `EIO`, also if it was rewritten with `O_TRUNC`. Step 5 offers `rm`. src/metadata/state/restoration.cpp:82 counts each abort record.
The journal accepts this cost for aborted writers; the manual says only "left by a writer that crashed".

### 3. second_rebalance (false completion; OP12). Regression
While a rebalance waits for a server that is down, a new `rebalance` makes no plan. Once that server is drained, it finishes at 0, 16, 14 and 18 MiB.
src/metadata/placement/rebalancer.cpp:196 waits with `has_made_progress` false, and `start_rebalance` does not reset it.

### 4. stale_replica (step 5 of the restore does not end). The text and the step are new
A stopped server is drained, a file is overwritten, backed up and deleted. Step 4 starts the drained server. `fsck` prints `data is stored on ds0, ds1, ds3`,
for which the manual says to wait; reads give `EIO` (35 s observed). src/admin/consistency_check.cpp:52 ignores the replica's version.

### 5. get_of_hole (wrong answer; docs/reference/posix.md, Unreported losses). a2f51fa too
A file is open for writing in the backup, and another client later commits its tail. After the restore it has an unreported loss, but `get` copies its hole of 3 MiB as zeros.
src/metadata/state/restoration.cpp:229 resets `hole_bytes`. The script's open handle has no writes; the servers cannot tell that from unsent ones.

### 6. accepted_loss (false mark, needs two restores). Regression
After a restore and `accept-loss`, a new backup is taken and the file is rewritten. A restore of that backup marks it again.
src/metadata/state/restoration.cpp:95 continues the first restoration, with its `first_open_layout_id`.

### 7. switched_off_servers (false mark). Regression; no test
Two servers are drained before the backup and removed after it. The restore marks a file of exactly one stripe unit, without holes, that was written later.
The journal states this cost for sparse files. src/metadata/servers/inventory.cpp:167 uses `size / stripe_unit` for the last stripe instead of `(size - 1) / stripe_unit`.

## What held
plain_use, abort_on_moved_replicas, emptied_file, untrimmed_records and drain_with_two_failed_disks, in one run each.

## Leads with no time (from reading only)
- A restore's mark ends at the size, so a read at the end of a file with a lost tail gives no `EIO`.
- An older open layout in the backup makes an abort from before the backup count again.
- Not run: 8e4aac6 (format 2), 1c8c818 (over 250,000 stripes), random faults under load.
