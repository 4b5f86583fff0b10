# Tester "restores": the operator's tools (commit 855784d)

Run a script as root with `LEASEFS_BUILD` set and `PYTHONPATH=HARNESS`; those with an upgrade also need
`LEASEFS_PREVIOUS_BUILD` (8280f62). All use unchanged programs. Causes come from reading the code; no fix was tried. Run counts are at the end.

### 1. inventory_rejects_current_replicas (loss of saved data; B1, CO1; new, not in 8280f62)
- Trigger: a file has an uncommitted write at a restore (a job was running when etcd was lost). Afterwards some of its stripes are written.
  Any later inventory then hits it: a second restore by the manual from a current backup, or (`--disk`) a data server that gets back a disk, even an
  empty one, that was out during the restore.
- Expected: the saved bytes. Got: **both current mirrors** of every stripe without a commit since the restore are renamed to `diverged-*`. 3 of 4 stripes have
  "0 of 2 replicas", and reads fail even after `accept-loss`. With `--disk`, that server's replicas are set aside and the intact file becomes incomplete.
- Cause: `fork_file` aborts the layouts `{1, first_id - 1}` (src/metadata/state/restoration.cpp:107), which raises the version of every stripe with an id
  *below* `first_id`. `find_missed_restoration` (:131) therefore takes those replicas for the lost history, and src/metadata/servers/inventory.cpp:137-142 rejects
  them (inferred: it deletes them if the file was truncated to 0).
- Fix: let that abort record prove the new history (abort up to `first_id`, an id that no layout gets).

### 2. second_restore_loses_last_commit (wrong answer, loss; B3, CO11, CO26; bug-restore-truncates-and-commits still shows)
- Trigger: a file has been restored once and written since. A commit to a stripe that has had no commit since that restore is followed within a second by a crash
  of all servers, and a second restore.
- Expected: the bytes or an error, as after a first restore. Got: the older bytes, no mark, `fsck` passes.
- Cause: `find_missed_restoration` (restoration.cpp:131) returns the *first* restoration, and inventory.cpp:137 returns `keep({})` without looking at the
  uncommitted batches. Their space also stays in use.
- Fix: if the version is not above that of the earlier fork and the file `is_restored`, go on with `merge_entry`.

### 3. restore_reads_zeros_for_missing_disks (wrong answer; CO26, B3; S2 still shows in this variant, so 8280f62 has it too)
- Trigger: a stripe gets its first data after the backup. At the restore, the disks of both its mirrors are absent, but their servers are not awaited: each starts with one
  of two disks unmounted (as after a power loss), or with a replaced disk (`--empty`), or is dead and gets the `drain` that the error message advises (`--drain`).
- Expected: an error, as for two stopped servers, or as for two lost disks without a restore. Got: the file has its full size, 2 of 8 MiB are **zeros**, `get` exits with 0,
  the file is not incomplete, `fsck` passes and `degraded_stripe_count` is 0. In the first variant the data still exists, and step 4 of the manual lets the clients start.
- Cause: src/metadata/servers/inventory.cpp:159 blocks only if some server is `AWAITED`; `PARTIAL` and `ABANDONED` ones alone let the file through, and nothing marks it.
- Fix: block for `PARTIAL` servers with a missing disk. Once `mirror_count` domains are given up, make the holes of files that have newer replicas (or had a writer) lost ranges.

### 4. restore_after_upgrade_shrinks_file (loss of saved data; B3, CO12; new)
- Trigger: a restore under 8280f62 adopts a later size of a file. The cluster is upgraded before its next snapshot (20,000 entries), a backup is taken, the file's first bytes
  are overwritten, and that backup is restored. The stale size stays in every later snapshot, until the file's first change.
- Expected: 4 MiB. Got: **1 MiB**, the size in the *first* backup; `get` exits with 0. `fsck` reports data beyond the size, but nothing repairs it.
- Cause: src/metadata/state/state_files.cpp:85-90 fixes `restoration.size` when it loads the version 2 snapshot. The `SetSize` records of version 2 that follow (:224) do not update
  it, and the next restore continues that restoration (src/metadata/state/restoration.cpp:88), whose size `compute_restored_view` then uses.
- Fix: let such a `SetSize` raise `restorations.back().size()`.

### 5. damaged_etcd_member_passes_check (hang; OP21, CO39; S13 and operator find 12 still show in this variant)
- Trigger: one bit flips in `leasefs/head` on a stopped etcd member, and a metadata server saves a snapshot before that member starts again. It later becomes the Raft
  leader (the script uses `etcdctl move-leader`). The script lowers `snapshot_entries` to 200; by default the absence must include a snapshot and be below about 5,000 entries.
- Expected: the member rejoins, as it does without the snapshot. Got: it logs "no other etcd member has confirmed the content", starts, is healthy, and applies no journal entry.
  Once it leads, **no metadata server is active** (30 s observed), although two members are intact. A further restart gives no verdict either (inferred).
- Cause: each snapshot compacts etcd. The damaged member is behind in revisions, so that compaction fails on it, and the others refuse to hash its revision.
  src/etcd/member/database_check.cpp:53 skips those replies, and :72 takes "no verdict" for "intact".
- Fix: a member that has caught up in Raft, but whose revision is below the others' (or their compacted one), is damaged.

### 6. upgraded_replica_hides_short_segment (wrong answer, then loss; OP6, CO1; H2/H6 remain for all data that 8280f62 wrote)
- Trigger: after an upgrade, a segment other than the last of an old replica loses its tail while its server is stopped. The operator waits for `degraded_stripe_count` 0
  and replaces the mirror's disk.
- Expected: "A missing or short segment is found at the start" (docs/design/data-server.md), as for a file that this build wrote. Got: 0 degraded stripes and no repair, then `EIO`.
- Cause: old headers have no `stored_bytes`, and 0 passes the check in src/data/log/log_file.h:35. An idle replica is never sealed again. A `scrub` should find it (not run).
- Fix: load and seal such a replica once, or tell the operator to scrub after the upgrade.

### 7. restore_shrinks_rewritten_sparse_file (wrong answer; B3, CO12; a regression, 8280f62 is right)
- Trigger: after the backup, a 4 MiB file is rewritten through a mount with `O_TRUNC`, `ftruncate` to 4 MiB and a write of 1 MiB, and closed. A restore by the manual follows, with no other fault.
- Expected: 4 MiB, the size in both the backup and the last saved state; docs/operations.md still says "at least the backup's size". Got: 1 MiB, no mark, `fsck` passes.
  Only journal/bugs/restore-truncates-and-commits.md says that a truncate which raises the size is undone.
- Cause: only a truncate that lowers the size makes a record (src/metadata/state/state_files.cpp:226), and src/metadata/state/restoration.cpp:67 then ignores the backup's size.
- Fix: give the stripes a record when the size rises too.

### 8. restore_drops_late_mark (wrong answer; MT19, CO26; S10 still shows in this variant, so 8280f62 has it too)
- Trigger: a mount with an uncommitted write is paused beyond its lease. The backup is taken during that pause, after the lease's end. The mount resumes and marks the file; then a restore.
- Expected: a read error, as with an earlier or a later backup. Got: the lost MiB reads as zeros, `get` exits with 0, and `fsck` passes.
- Cause: the abort is from before the backup, so no replica is newer, and src/metadata/servers/inventory.cpp:57 sets no `has_abort`.
- Fix: treat a file with `lost_transaction_count` > 0 in the backup like one with a later abort, or make the mark a stripe record.

## Runs

| # | Showed | Control passed |
| --- | --- | --- |
| 1 | 3 of 3; `--disk` 3 of 3 | 1 of 1 each |
| 2 | 3 of 3 | 2 of 2 |
| 3 | 3 of 3 in each of the three variants | 1 of 1 |
| 4, 6, 7, 8 | 3 of 3 each | 1 of 1 each (that of 7 runs on 8280f62) |
| 5 | 3 of 3 in its last form, 2 of 2 before | 2 of 2 |

## What held
The checkers were not tested against planted faults. The machine's load average was 100 to 175.
- restore_fuzzer.py, 71 restores in 6 runs: writes, truncates, drains, outages, changed and wiped disks, new servers, failovers, one late server, rolling upgrades with a backup of 8280f62,
  and flipped, zeroed, cut or deleted replica files on one server, before a scrub or at the restore. No wrong byte, failed `fsck` or damage left after a scrub.
- crash_restore_fuzzer.py, 64 restores after a crash of all servers under 8 writers, just after a kill, pause, wipe or drain: saved bytes or an error. It avoids 1, 2 and truncates in the last second.
- damage_fuzzer.py, 56 files with damage on every mirror: no wrong byte, and nothing readable became unreadable by a scrub, drain or restart.
- etcd_fuzzer.py, 66 rounds of wipes, copies, rollbacks, flips and cold starts: no name lost. One run stopped because the script damaged a second member during the first one's trial run.
  That is outside the promises, but `etcdctl` already succeeds against a member during that trial, and the manual's rolling restart continues on such a check.
- upgrade_namespace_fuzzer.py, 4 runs: inodes, `du` and the trash count are equal across an upgrade and restores of old and new backups. In 2 runs it exits with 1, because directory quotas
  count more trash after the upgrade; that looks like the intended fix of T16.
- ../operator/operator_load.py on this build: 4,691 commits and 54 procedures. A restore of a file with 4,096 newer stripes took 5 s. A run with 4,500 files timed out in its set-up.

## Leads with no time (from reading only)
- A server that has one of several disks replaced counts as `INVENTORY_COMPLETE`; with one late server, 3 should then show as well.
- A replica that is unreadable during the inventory is never reported again. `adopt_version` takes its version later, also after the file has changed (operator find 1).
- A truncate by 8280f62 has no size in a manifest; a restore of an old backup then clears the file's lost ranges (restoration.cpp:69).
- A bit flip that *raises* `leasefs/head` on one member, with 5, should make every `metadata backup` fail.
- A restore brings back a set-user-ID bit that a later write had cleared, with the later bytes.
- A directory that was copied to the parent file system after the backup is refused as "not mounted" after the restore.
- An upgraded standby saves snapshots of version 3 before it has ever been active.
- The restore table and step 4 in docs/operations.md still describe 8280f62.
- Not run: real read errors, network partitions, drains on full disks, moved etcd members, key policies.
