# Restores, the trash and fsck at b564843

The tests are in `tests/cluster/test_restore_lost_evidence.py`, and for finds 5 and 6 in
`tests/applications/test_trash_restricted_modes.py`. The passing parameter of each is its control.
Finds 1 to 3 repeated 2 of 2 times with one mirror, and once with two mirrors, where `fsck` passed
(`test_restore_variants.py`). The others repeated 2 of 2 times. Only find 5 was run on 8280f62 alone.

Finds 1 to 3 break CO26: `get` succeeds with 1 MiB of zeros. Each needs a stripe that got its first
data after the backup and then lost all its disks. 24c85e6 returns zeros in their controls too.

1. **A disk is replaced while no metadata server runs**, on a server with several disks, and the
   server is then stopped, as step 1 of the restore says. `open_disks()` gives the new disk an
   identity, but only `join_cluster()` saves `empty_disk_incarnation`.
   `test_restore_after_a_disk_change_returns_no_zeros[replacement_during_outage]`.
2. **A failed disk is removed from `data_dir`.** Only an empty directory at a known path sets
   `has_replaced_disk_`, so the inventory counts as complete. docs/reference/disks.md advises against a removal
   while stripes are degraded. The same test, `[removal]`.
3. **A second restore of one backup drops the mark of a lost stripe** after an append to that stripe.
   `mark_diverged()` appends no abort record, and `may_lack_stripe()` needs version 0.
   `test_repeated_restore_keeps_the_mark_of_a_lost_stripe_after_an_append`.
4. **A restore drops a late mark, and the file replaces another.** A mount with an unsent tail is
   evicted, another client rewrites the head, the backup is taken, and the mount reports.
   `needs_abort_record()` is false for an outstanding report, the backup's `may_be_incomplete()` is
   false, and `describe_newer_replica()` ignores `LOSS_POSSIBLE` without a new aborted layout.
   Promise: the restore table of docs/operations.md. 24c85e6 has it too.
   `test_restore_keeps_the_late_mark_of_an_evicted_mount`.
5. **`undelete` exposes a private file of an old entry.** After `undelete /public/run --to /run`,
   `/run/file` of a renamed 0700 directory returns readable for all. `keeps_name` compares only the
   last component, so the moved directory gets change time 0 and counts as identified.
   Promise: docs/reference/sharing.md, entries of an earlier release.
   `test_directory_that_is_undeleted_to_the_path_exposes_no_entry`.
6. **The deleting user cannot undelete another user's shared tree** from before the upgrade. Its top
   directory returns with mode 0700, and the entries below it fail with `EACCES` and stay in the
   trash. 8280f62 restores the tree. Promise: docs/reference/sharing.md, the deleting user may undelete.
   `test_deleting_user_restores_the_shared_tree_of_another_user`.
7. **A restore gives an unwritten file the newest modification time of the backup.** Any record
   makes a replica ahead. For `accept-loss` this is new with the status records: 24c85e6 passes. For
   a crashed writer, 24c85e6 has it too. Promise: the restore table, order of the last writes.
   `test_restore_keeps_the_modification_time_of_an_unwritten_file`.
8. **A rewritten file gives `EIO` after a restore**, until `accept-loss`, if its writer crashed
   before the upgrade: `queue_loss_status()` skips `LOSS_UNKNOWN`. The restore table excepts
   rewritten, truncated and accepted files. Seen in one run of
   `test_file_that_is_rewritten_after_an_upgrade_is_readable_after_a_restore`, and in the random
   runs from both releases. A crash before the backup has the same effect, which the table documents:
   `test_rewritten_file_is_readable_after_a_restore`.

## What held

- `test_random_restores.py`: 4 runs with 60 files, 5 rounds and 2 restores, one with an upgrade from
  8280f62 and one from 24c85e6. No wrong byte, no dropped mark, no `fsck` problem. It fails for these
  differences: find 8; an `accept-loss` of a restored, unwritten file is undone; so is a growth of a
  file without data, or one under 8280f62.
- `test_restore_variants.py`: the order of modification times with open descriptors on two mounts, a
  restart of the metadata server and a drain; two repaired disk replacements, with added servers, a
  rejoined one and a late start.

## Leads

- 057e8e6 and fd09931 were only read. The latter adds the batch counts of all replicas, so two that
  store the same half of a commit may count as complete.
- One replaced disk and one dead server may block every restored file with two mirrors.
- A late mark in the last second before the servers are killed, on a file with `LOSS_NONE`.
