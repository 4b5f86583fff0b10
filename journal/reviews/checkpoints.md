# Tester `checkpoints`: commit 86633b2, as built at 3bc3e1f

Run the scripts as root with `LEASEFS_BUILD` set and `PYTHONPATH` naming `HARNESS`.
Each script and variant showed its bug in 3 of 3 runs, and its `--control` held in 2 of 2. Each ran once on 8280f62.
Causes are from reading the code; no fix was tried.

## A good checkpoint is still replaced or removed

### 1. sendfile_copies_lost_tail.py
- **Class:** loss; D3 in a variant (journal/bugs/lost-tail.md names only `tar` and `rsync`). **8280f62:** yes.
- **Trigger:** a marked file with a lost tail has a committed size of 0, 4 KiB, 1 MiB or 3 MiB (not 100 bytes, nor 1 MiB + 100). Python 3.11's `shutil.copy` copies it over the good one; `shutil.move` moves it to another file system.
- **Expected:** `EIO`. **Got:** success from both, a short copy without a mark, and the source removed.
- **Cause (inferred):** both use `sendfile`. If the last page is full, the kernel reads nothing at or beyond the size, and `check_copy_end` (src/fuse/unchecked_readers.cpp:73) covers only `copy_file_range`.

### 2. hole_after_prefix_counts_as_rewrite.py
- **Class:** loss; D1 in a variant. The journal admits only a lost tail, with opens after the expiry. **8280f62:** yes.
- **Trigger:** the middle rank writes first, and its mount crashes. Right away the first rank opens and writes, and then the last one.
- **Expected:** `EIO` from the rename. **Got:** `head\0\0\0\0tail` replaces the good checkpoint.
- **Cause:** `is_rewritten` (src/metadata/state/unreported_losses.cpp:104) is set when the head covers the size of that moment, and stays set when the file grows over a hole. Ranks that open within the lease count as later handles too, apparently because their open waits for the only writer's abort.

### 3. no_loss_report_precedes_lost_stores.py
- **Class:** loss; D2 in a variant. The journal admits a late mark, but not that the refusal ends before it. **8280f62:** yes.
- **Trigger:** stores under `flock`; the mount is stopped beyond the lease and resumes. 2 s later another machine takes the lock and renames. If the mount is still stopped, the rename is refused.
- **Expected:** `EIO`. **Got:** the good checkpoint is replaced by a file that is marked afterwards.
- **Cause:** `report_no_loss` (src/client/session/session_state.cpp:139) ignores the dirty pages of a handle whose locks are lost.

### 4. forced_unmount_finishes_open_file.py
- **Class:** loss; the terminated mount of D1 in a variant. **8280f62:** yes.
- **Trigger:** `umount -f` while a running program has stores in a mapping. With SIGTERM the rename is refused.
- **Expected:** `EIO`. **Got:** zeros replace the good checkpoint, and `lost_transaction_count` is 0.
- **Cause:** an aborted connection gives `POLLERR` as an unmount does (src/fuse/mount.cpp:97), so the handles are closed as finished.

### 5. refused_move_overwrites_link_target.py
- **Class:** loss; D3 in a variant. **8280f62:** no; there the rename replaces the link, and the checkpoint stays.
- **Trigger:** `shutil.move("new", "state")`, where the writer of `new` has crashed and `state` is a symbolic link to `step-100`.
- **Expected:** an error. **Got:** success, and `step-100` overwritten with the damaged bytes.
- **Cause:** `record_refusal` (src/fuse/refused_renames.cpp:15) stores the link's id, but the copy follows the link.

### 6. late_unlink_follows_renamed_directory.py
- **Class:** loss; M6 in a variant. The journal says "an inode on their path", but also excepts untouched files. **8280f62:** yes.
- **Trigger:** a job is killed in `unlink("run/step/state")` with its request delayed. The next job renames `run` to `saved`, and reads the file. Renaming the direct parent is safe.
- **Expected:** `saved/step/state` stays. **Got:** `ENOENT`.
- **Cause:** a mount's location starts at the parent, and `may_have_changed` (src/metadata/recent_changes.cpp:47) does not check the ancestors of the base.

## Wrong bytes

### 7. lost_overwrite_reads_older_bytes.py (also `--mapping`)
- **Class:** wrong answer; D4 in two variants, with one or two ranges. CO26. **8280f62:** yes (with `--mapping` it has no mark at all).
- **Trigger:** A writes elsewhere, B saves a record, A overwrites it in the same transaction, and A's mount is stopped beyond the lease. Or A overwrites through a mapping under `flock`.
- **Expected:** `EIO` inside the reported lost range. **Got:** the older record.
- **Cause:** all ranges carry the transaction's lowest stamp (src/client/write/written_ranges.h:37). A report of stores has no `lost_writes` (src/client/session/open_file.cpp:233).

## Good files are refused (all are regressions: 8280f62 passes)

### 8. evicted_writer_hides_next_checkpoint.py
- **Class:** saved bytes become unreadable until `accept-loss`; M14 in a variant. B1; journal/bugs/lost-overwrite.md.
- **Trigger:** a mount is cut off and evicted. The next job saves the file with `O_TRUNC`. The old program writes once more, and the partition ends.
- **Expected:** the saved bytes. **Got:** `EIO` from `read`.
- **Cause:** the truncate to 0 erases the loss with its abort time (src/metadata/state/unreported_losses.cpp:109), so src/metadata/namespace/incomplete_file_service.cpp:44 does not lower the stamp. The evicted ticket is still unexpired, so `truncate_time` does not filter the report either.

### 9. terminated_mount_suspects_closed_files.py
- **Class:** broken promise, without any fault: finished files can replace no other until `accept-loss`.
- **Trigger:** a job syncs 200 files and exits with 0; then SIGTERM stops the mount, as `systemctl stop` does. Replies take 5 ms.
- **Expected:** renames succeed. **Got:** `EIO` for 185 to 200 of them. With an explicit `close` of each file, 1 of 1,000 (one run).
- **Cause:** RELEASE is asynchronous, and those still queued in the kernel are never read. src/fuse/mount.cpp:159 takes their handles for those of running programs.

### 10. late_store_report_marks_rewritten_file.py
- **Class:** M14 in a variant: a late mark on a file that was saved afterwards.
- **Trigger:** stores under `flock`; the mount is stopped beyond the lease. The next job rewrites the whole file in place, and the mount resumes.
- **Expected:** no mark, as with `pwrite`. **Got:** `is_incomplete`, and `EIO` from the rename.
- **Cause:** the empty report of find 3 erases the loss with its `replaced_ranges` (src/metadata/state/unreported_losses.cpp:88) before the stores are reported.

### 11. complete_rewrite_is_refused.py (also `--interleaved`)
- **Class:** broken promise: after a crash, the error says "write it again", which does not help.
- **Trigger:** the next job rewrites the file in place and then truncates it to its smaller size. Or one restart writes some interleaved rows and gives up, and three later runs each write every byte once. The journal admits bytes that one rewrite writes twice, but not that this lasts.
- **Expected:** the rename succeeds. **Got:** `EIO` each time.
- **Cause:** `record_truncated_tail` (src/metadata/state/unreported_losses.cpp:108) never sets `is_rewritten`. The checksum (src/metadata/state/unreported_losses.cpp:100) accumulates over all runs.

### 12. unanswered_open_blocks_rename.py
- **Class:** broken promise: a live mount has lost nothing, and every call but the rename succeeds.
- **Trigger:** a partition beyond the lease loses the reply to an open for writing. Then the program appends, syncs, closes and renames.
- **Expected:** success. **Got:** `EIO`; `may_be_incomplete` stays.
- **Cause:** the client never got that layout's ticket, so it cannot send the empty report (src/client/session/session_state.cpp:138).

## What held (one run each)

- A killed caller's blocked `pwrite`, append, `copy_file_range`, `fallocate`, `ftruncate` and `fchmod` did not change what the next job saved during the partition.
- Directory renames, `chmod`, truncates and `O_TRUNC` beside two continuous committers took under 1 s with requests delayed by up to 100 ms.
- Descriptors kept their access over two lease expiries after `chown` and `chmod 0`: reads, writes, truncates, locks, mappings and seeks.
- A lost overwrite stayed hidden, and a later commit inside it readable, after 300 MiB of overwrites, a restart of the metadata and data servers, and a drain.
- `cp`, `cat`, `dd`, `install`, `gzip`, `sha256sum`, `mv` and Perl's `copy` failed on a lost tail at all five sizes.

## Not tested

- Exits with status 0 during an outage, forgotten clients, the segment limit, and `fsync` through another descriptor: only read.
- No random fault load with a history checker was run.
- Leads: a surviving rank whose handle is reopened after an expiry counts as a later handle; `accept-loss` erases the abort time as in find 8; a library program that syncs and disconnects without `close` leaves an unreported loss; deadlines across a failover.
