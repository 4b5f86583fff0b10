# Tester "operator": procedures and tools of the operator (commit 8280f62)

Run a script as root with `LEASEFS_BUILD` set and `PYTHONPATH=HARNESS`. All use the
unchanged release build. Causes come from reading the code; no fix was tried. Run counts are at the end.

### 1. old_disk_overrides_commit_after_restore (loss of saved data; B1, B3, CO30, OP18)
- Trigger: one mirror crashed within a second of some commits, so the other has a higher version. The
  restore runs while the disk with that replica is missing from a server with two disks. `fsck` passes
  (step 4), and the file is overwritten and closed. The disk is then added again, with a restart.
- Expected: the bytes saved after the restore; docs/operations.md says that "once a file has been
  written, replicas of it that turn up later are deleted".
- Got: the bytes from before the restore, without an error; `fsck` passes. Unlike in S1, S2 and X5, the lost
  commit was made *after* the restore.
- Cause: src/data/service/disk_manager.cpp:158-165 accepts a disk of an earlier restore, and
  src/data/service/disk_router.cpp:59 prefers its higher version.
  src/metadata/placement/replica_tracker.cpp:54 adopts a higher version even if `is_restored` is false, so the
  good mirror is "behind" and copies the old state.
- Fix: versions must not be reused after a restore. Store the restore number with each replica and
  discard one of an earlier restore if the file has been written since; adopt only while `is_restored`.

### 2. replaced_server_resumes_without_listing (wrong answer, then loss; OP6, OP16, CO30)
- Trigger: a data server's machine hangs and is replaced by one with the same name and an empty directory.
  The old process resumes. It is refused, but keeps running and retrying. When the replacement stops, the old
  process takes the name. No restore is involved (S11 has the same cause and needed one).
- Expected: it exits when refused, or its missing replicas count as degraded and are copied.
- Got: `up`, `degraded_stripe_count` 0 and `scrub --wait` exit status 0, with 0 bytes stored for 8 replicas, still after
  25 s. Only `fsck` fails. Replacing another server's disk by the manual makes 4 of 4 files unreadable.
- Cause: src/data/data_server.cpp:66 ignores a refusal after the start; src/data/service/control_loop.cpp:84 sends
  `needs_listing = false` and stays ready; src/metadata/servers/control_service.cpp:74 trusts that although the
  boot id has changed.
- Fix: exit after a refusal for the name; list, and ignore `is_ready` until then, whenever the incarnation changes.

### 3. damaged_disk_replaces_rebuilt_copy (loss of saved data; CO1, OP26, CO35)
- Trigger: a disk of a server with two disks corrupts chunks and fails. Its replicas are rebuilt on the other disk;
  `status`, `fsck` and `scrub` are clean. Later the mirror's server is lost, the only outstanding failure, and all files
  are still readable. The first server then restarts with the failed disk mounted again, as after a reboot.
- Expected: readable files. Got: the intact, rebuilt copies are deleted in favour of the damaged ones; EIO for 2 of 4 files.
  While the mirror lives, the same restart silently turns a verified replica into a corrupt one (inferred).
- Cause: at the start no copy is `is_complete`, and equal versions give equal ranks, so the disk that attaches last wins
  (src/data/service/disk_router.cpp:59, :67). The first update deletes the other copy. The script makes the failed disk the slower one
  to open, with 20,000 ignored files; without them it showed in 2 of 5 runs. A copy with a cut segment loses, as it should. S8 is the opposite case, at run time.
- Fix: record in the other disks' identities that a disk has failed, and let its copies lose ties. Delete a
  superseded copy only after the winner has been verified.

### 4. old_etcd_machine_evicts_moved_member (broken promise; OP23, CO39)
- Trigger: a member's machine fails, and the member is moved by the manual. The old machine is repaired and boots with its
  service enabled; its configuration could not be changed while it was down.
- Expected: it is refused. Got: it removes the new member from the cluster, whose etcd exits, erases its directory, and
  removes the old one: 22 erasures in 45 s, without end. Most of the time there are two voters.
- Cause: src/etcd/member/member.cpp:245 `remove_old_identity` removes any member with its name, even a live one at another address.
- Fix: refuse if that member answers at its own address, as the metadata server does for the name of a data server.

### 5. interrupted_rejoin_blocks_member_move (hang; OP23, OP21)
- Trigger: a member's rejoin ends before its learner has caught up (the script occupies its client port, then kills it),
  and the member is moved to another host or peer port by the manual.
- Expected: it votes again. Got: "too many learner members in cluster" for the 30 s observed. Nothing removes that learner, and the
  cluster stays at two voters.
- Cause: a learner has no name before it has caught up, so src/etcd/member/member.cpp:245 matches it by neither name nor URL.
- Fix: also remove nameless learners whose URL is not in `members`.

### 6. backup_replaces_link_or_pipe (wrong answer; OP17, OP1)
- Trigger: `metadata backup FILE`, where FILE is a link like /dev/stdout (`backup /dev/stdout | ssh ...`), a FIFO, or a link
  to a file on another disk.
- Expected: the backup at the destination, or an error. Got: exit status 0; the link or FIFO is replaced by a regular file, and the
  pipe receives only the line "Saved the metadata ...". As root it would replace /dev/stdout itself (not run; the script uses its own link).
- Cause: src/cli/backup_commands.cpp:49 calls `replace_file`, which renames over any name (src/system/files.cpp:57). T7 is in other code.
- Fix: follow links, write to or refuse what is not a regular file, and print the message to standard error then.

### 7. removed_server_rejoins_after_unmount (broken promise; OP13)
- Trigger: a drained server with several disks is removed while it runs, and one disk is then unmounted. The manual stops the
  server first, but `remove` accepts a running one.
- Expected: it stays removed until it is restarted. Got: the same process is `up`, not draining, and stores new files.
- Cause: src/data/service/control_loop.cpp:62 draws a new boot id at each disk change, and
  src/metadata/servers/control_service.cpp:33 recognizes a removed server only by that id.
- Fix: exit after the refusal (as for 2), or send a separate id of the process.

### 8. old_standby_follows_restored_journal (loss of saved data; B1, CO32, OP19)
- Trigger: a standby metadata server hangs during a restore, or keeps running (`--running`). **This departs from step 1 (stop all MDSs)**,
  which a hung or unreachable machine makes impossible. `restore` does not notice it. A file is saved after the restore, the new journal
  grows past the index of the old one, and the standby later takes over.
- Expected: the standby reloads or exits. Got: it applies the new journal's tail to its state from before the restore. Every change at
  the skipped indexes is gone: the saved file gives ENOENT, **the data servers delete its replicas**, and `status` is clean.
  This is the lead in finds/restore.md that did not reproduce; it needs the longer journal, not a race.
- Limits: the script's journals are short (64 entries). A paused standby that meets a record which does not fit its state reloads and is right again.
  The script runs `scrub` to store the settings, as the active server does every five minutes; otherwise the data servers
  should refuse the standby (inferred).
- Cause: a restore restarts the indexes at 1 (src/journal/backup.cpp:55), and src/journal/replayer.cpp:37 and the append's condition
  (src/etcd/store/store.cpp:31) check only the index and a rising term.
- Fix: put an id of the journal into the head and each entry, or chain the entries by checksum; reload on a mismatch.

### 9. restore_keeps_uncommitted_data (broken promise; CO14, SP6)
- Trigger: a client has uncommitted writes to a file of the backup when etcd is lost; a restore by the manual.
- Expected: their space is freed. Got: 257 MiB stay in use for a file that was then truncated to 0 bytes (75 s observed), and `fsck` passes.
  For a checkpoint that was overwriting existing files, that is all its uncommitted data on each mirror.
- Cause: src/metadata/state/backup.cpp:53 drops the aborts, layouts from after the backup are unknown, and a truncate keeps uncommitted batches.
- Fix: with the first record after a restore, abort all layout ids below the restore's id gap.

### 10. configuration_values_misread (wrong answer; CO35; engineering rule on configuration)
- `failure_domain = "rack1 "` or `"Rack1"` beside `"rack1"` is another domain, and `""` means the server's name instead of the default host
  name, so both mirrors lie in one rack or on one host without a message (src/data/service/control_loop.cpp:79).
- `index_memory = 4`, without a unit, is accepted. The server is `up` without a problem, and writes to it fail (the message names
  the key). Only `capacity` has a minimum (src/cli/data_server_command.cpp:40).
- `data_dir = "/a, /b"` and `"/a "` create a directory of that literal name beside the intended disk, which stays unused
  (src/common/config_file.cpp:29). By hand, `"~/x"` creates `~` in the directory of the configuration.
- Fix: refuse empty values and surrounding white space, a domain that differs from another only in case, `index_memory` below some MiB, and a new
  `data_dir` with `, /` or a leading `~`.

### 11. undelete_exposes_private_files (security, minor; OP31, AC14)
- Trigger: a 0700 directory is removed from a shared directory, and another user creates one of the same name before the owner runs `undelete`.
- Expected: the files stay private. Got: exit status 0, the files are in the other user's directory, and that user reads them. The directory is listed in
  `skipped_paths`. The same action through a symbolic link is refused.
- Cause: src/admin/undelete.cpp:102 skips an existing directory and goes on with its entries.
- Fix: leave the entries in the trash if the existing directory has another owner or a wider mode; suggest `--to`.

### 12. damaged_etcd_member_gives_old_backup (wrong answer, then loss; OP17, OP21)
- Trigger: one bit flips in the value of `leasefs/head` in the database of the first member of `etcd_endpoints`. It starts as a follower,
  passes `etcdctl endpoint health`, and the cluster works, since the metadata servers prefer the leader.
- Expected: current backups, or an error. Got: the member fails the condition of every later append and stays at the state of the flip. Each
  `metadata backup` exits with 0 and replaces the previous file with that state. Restoring it loses a file that was saved *before* the backup.
- The flip must lower the value to one above 0; a flip to 0 gave the error "etcd holds no metadata". S13 shares the missing check of the
  database, but its fix (read from another member after `kCorrupt`) does not apply: no checksum fails.
- Cause: src/etcd/store/client.cpp:44 asks the first endpoint before the leader is known, and src/cli/backup_commands.cpp:45 trusts its head.
  src/etcd/member/member.cpp:93 and `build_command` use none of etcd's corruption checks.
- Fix: compare the head with a majority in `backup`; compare the members' hashes in the trial run and periodically.

### 13. old_machine_takes_name_after_failover (wrong answer; OP16, OP6)
- Trigger: a failed data server's machine is replaced under the same name. The old one is repaired and boots; it is refused and restarted in a loop.
  The metadata server restarts. It is a race of the two registrations, which the old machine won at restart 1, 2, 3 or 6.
- Expected: the old machine is refused each time. Got: it takes the name, and the running replacement is refused. When the operator
  then turns the old machine off, the replacement resumes as in 2: `up`, 0 degraded stripes, and 0 bytes of its 2 replicas. No process hangs here.
- Cause: src/metadata/servers/control_service.cpp:42 takes any disk of the cluster for a restart of the name's owner, even at another address.
- Fix: while the owner is connecting, accept only its stored address or a stored id of its disk.

### 14. open_makes_drained_server_unremovable (broken promise, minor; OP10, OP13)
- Trigger: drain, stop and `remove` by the manual, while a job opens a file with unwritten stripes just after the stop. The load run met it by itself.
- Expected: `remove` succeeds. Got: "is not drained". This is the cause of S7 without a failover, a lead in finds/placement.md.
- Cause: src/metadata/placement/file_planner.cpp:68 keeps the replicas of a connecting server even if it is draining.
- Fix: treat a draining server as leaving in every state of health.

## Runs

| # | Showed | Control passed |
| --- | --- | --- |
| 1 | 3 of 3; `--single-disk` 2 of 2 | 2 of 2 |
| 2 | 3 of 3 | 1 of 1 |
| 3 | 5 of 5 in its last form | 2 of 2 |
| 4 | 2 of 2 | 1 of 1 |
| 5, 6, 7, 11 | 3 of 3 each | 1 of 1 each |
| 8 | 3 of 3; `--running` 2 of 2 | 1 of 1 |
| 9 | 2 of 2 | 1 of 1 |
| 10 | 3 of 3; `index_memory` in the last 2, with an 8 MiB file | 1 of 1 |
| 12 | 3 of 3 in its last form | 2 of 2 |
| 13 | 4 of 4; the missing replicas in the last 2, with a wait of 3 s | 1 of 1 |
| 14 | 3 of 3 | 2 of 2 |

## What held
- operator_load.py: 4 runs, 44,752 commits and 385 procedures, with a reader that checks each file against the recorded commits. No wrong byte or failed call.
  The procedures were drain, undrain, remove and rejoin, rename, rebalance, maintenance, scrub, pauses, adding, removing and detaching disks, reused
  addresses, failovers with a changed `lease`, emptied etcd members, and backups under load followed by a restore. The script grew between the runs. It avoids
  the triggers of S1 and of 14 (which ended a fifth run), has one writer for each file, and its checker was not tested against a planted fault.
- Eleven kinds of damage to one etcd member (WAL or database missing, empty, cut or partly zeroed; an older copy written in place): it served again each time.
- A plain move of a member; replacing `server.key`; step 2 of the restore done one member at a time (it can need `--force` or a further start).
- A server starts without a read-only disk. A blocked drain and a restart do not fail a commit.
- Configuration: CRLF, a byte order mark and "1 000 GB" work; wrong types, "1,5G", empty lists, a section and a changed `name` are refused with the cause.
  These were typed by hand; the variants tool was not run.
- Trash: open descriptors across `rm`, `purge` and `undelete`; hard links; quota and striping of restored directories; Latin-1 names.

## Seen once by hand, no script
- `advertised_address` of another server is accepted. The server is `up` without a problem, and `put` times out with "the replica is copying uncommitted batches".
- `keygen --serial 010` creates client-8.key. `keygen` in a directory with only a per-user key creates the keys of a new cluster without a warning.
- A user removes the quota of an empty directory by renaming another directory over it.

## Leads with no time (from reading only)
- A file that was incomplete at the backup and rewritten later keeps its mark after a restore. Adopted later data keeps the backup's modification time.
- With 4, the loss of one more etcd disk while there are two voters needs a restore.
- Growing etcd from one member to three: the new members' message suggests `etcd init`, which would make a second cluster; the etcd client checks no cluster id.
- A restore loses the later size if the first replica that is ahead has a sealed header but fails to load (src/data/replica/replica.cpp, `reconcile_assignment`).
- A stalled disk counts as a mirror for 30 s. `--rate 0` cannot lift an earlier limit. `drain --wait` does not end if the server is removed meanwhile.
- Groups of a per-user key stay in use beyond 30 s while the lookup fails (src/metadata/namespace/group_cache.cpp).
- Not run: the trash on mounts with per-user keys or a subdirectory; read errors in etcd's WAL; power loss during compaction; network partitions.
