# Migrations beside other features

An independent tester, a model, read the migration, the restore's matching and the shared handles at d5c1ace9, and tried them on real processes.

| Finding | Sequence | Result |
| --- | --- | --- |
| A restore deleted saved data | Backup A, a file's first migration, backup B, a restore of A, a write to the recovered file, a restore of B. The finisher ignored every replica under the storage id that B's migration had replaced. | Fixed: those with later records are kept as `diverged-*`. The id is taken, so they cannot be a file in lost+found. `test_restore_keeps_later_writes_under_the_storage_id_from_before_a_migration` |
| A migration evicted a paused writer | The writer is paused for under one lease, so it is not yet silent. The recall evicted it, and an unrelated file of that mount became incomplete too. Without the migration, a pause of 25 s gave no error. | Fixed: each writer must first answer a probe. One that stops between the probe and its commit is still evicted. `test_migration_waits_for_a_paused_writer` |
| A quota of user 0 refuses a migration | The target belongs to user 0. With a limit of 8 MiB, a file of 6 MiB was not migrated. | Open: `test_quota_of_user_0_does_not_limit_the_migration_of_another_users_file` |

## What held

- Random writes, appends, truncates, renames and reads on two mounts, compared with a model during continuous migrations: with data servers that return on old disks,
  with failovers, and with drains and rebalances after an upgrade from 071fcf7. Each run ended with `fsck` and a restore of the archive.
- Six ranks under `leasefs run` on two mounts, killed at random: during 132 migrations, and with a pausing data server and failovers. Every write that had returned was there.
- Five files with lost writes or a crashed writer, also from 071fcf7. The same blocks gave `EIO` after three migrations, a drain, an `undelete` and a restore.
- A mount's crash after one or two migrations of its open file, and a write that a quota refuses: the file replaced no other.
- Idle descriptors of a file that is migrated and then removed or replaced.
- A backup between the copy and the switch: the new form reached lost+found.

## Leads

- In one of four runs, a short rewrite after the upgrade cleared the state of a file whose writer had crashed under 071fcf7. Its tail may not have been sent, which is a specified limit.
- Not tried: erasure coding, mappings beside a migration, per-user keys, damaged replicas, full disks, and an unlink under `leasefs run`.
