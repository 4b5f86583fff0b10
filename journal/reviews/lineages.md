# Successive restores

By an independent tester, a model, on bad6555, for commits 56802c8 and 53317be. The first parameter of each test is its control.

| Find | Origin |
| --- | --- |
| [A restore of a later backup prefers an older replica](../bugs/later-backup-adopts-older-history.md) | Regression of 56802c8 |
| [A restore narrows the mode of a trashed file](../bugs/restore-narrows-file-of-renamed-directory.md) | Regression of 53317be |
| [An older replica with a lower version is dropped without a mark](../bugs/second-restore-prefers-older-history.md): `test_commit_of_the_older_history_is_kept_or_reported` | Known; also in 0ba6e3f |

## What held

`test_successive_restores.py` restores 80 files four times, with a restart of the metadata server between the reports. It checks contents,
not modes.

- Seeds 0 to 3: no wrong content. Seed 3 has no stale disk, and no mark. Seeds 0 to 2 fail with 46 marks, and with 45 on 0ba6e3f. Those
  that were read fit the documented mark for a missing mirror of a new stripe; they were not all traced.
- After a first restore by 0ba6e3f (seed 3) or 8280f62 (seed 7) and an upgrade, the next three restores marked or changed no file. The
  restore by 8280f62 itself left 13 files with wrong contents, which the later checks leave out.
- `../backups/test_random_trash_restores.py`, seeds 100 to 103: all 240 files match its model.

## Leads

- `record_accepted_loss` may store a history id as `accepted_layout_id`, which would hide an accepted abort of another stripe.
