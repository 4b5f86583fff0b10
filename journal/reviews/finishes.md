# `finish-restore`, the archive and etcd's start order, by an independent tester, a model

Tested on local clusters of real processes at commit 618eb0df, and again after the fixes. The restore is that of d3466e84, and the change of etcd is c356a53a.

## Finds

All are fixed. The tests are in `tests/cluster/test_restore_review.py`, and the last is in `test_etcd_alarm.py`. Each fails without its fix.
[restore-decides-once](../restore-decides-once.md) has the fixes of the first eight.

| Find | Test |
| --- | --- |
| A mount that survived a restore with an open descriptor read old bytes and sizes after later commits, also in a new `open` | `test_surviving_mount_reads_later_commits` |
| After a wrong backup, the removal of surplus replicas deleted the only batches of a commit that the right backup has | `test_wrong_backup_keeps_the_batches_of_a_later_commit` |
| A paused archiver appended the records of a new cluster to the only good file | `test_paused_archiver_appends_no_record_of_a_new_cluster` |
| A lost overwrite gave `EIO` before the restore, and the older bytes after `recover` | `test_write_that_was_lost_after_the_backup_stays_unreadable` |
| A recovered file mixed versions without an error | `test_stripe_that_missed_a_truncate_is_unreadable`, `test_commit_that_only_some_stripes_have_saved_is_unreadable` |
| A replica with only an abort record displaced the only data | `test_replica_with_only_an_abort_record_replaces_no_data` |
| After a wrong backup, the archive directory restored the mistake without a warning | `test_restore_of_the_archive_names_the_file_before_a_mistake` |
| Two restores with one number made different files mirrors of each other | `test_disks_of_two_restores_with_one_number_are_not_merged` |
| After the second fix, a drain still copied a stale replica if it was no surplus. Now each replica with the best version and fewer batches is retired | `test_drain_after_a_wrong_backup_keeps_the_batches_of_a_single_replica` |
| A changed file kept the backup's modification time, by which `rsync` and `make` decide | `test_changed_file_has_a_later_modification_time` |
| After an operator's `etcdctl compaction` of the latest revision, the read of the spare keys failed and the alarm `NOSPACE` never ended | `test_alarm_ends_after_an_operator_has_compacted_the_latest_revision` |

## What held

| Trial | Result |
| --- | --- |
| A model of 5 servers with writes, truncates, open writers, deletions, drains and kills. 5 rounds per seed each restore a backup of any history, or wrong ones and then the right one after a crash of all servers | Before the fixes, 7 of 8 seeds passed; one lost a commit, apparently as in the second find. After the first eight, 12 of 12 |
| 3,000 files, with the command and an MDS, a DS or all of etcd killed during attempts | 3 of 3 seeds: exactly the changed files were in lost+found, and a later backup had all in place |
| 300 truncations, bit flips and zeroed ranges of an archive | Each gave a refusal or the warning about an unusable tail |
| Random histories of commit 071fcf7, restored from an older backup | 6 of 6 seeds had the right bytes in place or after `recover`. In the 3 with a restore by that release, some unwritten files went to lost+found, also from the latest backup. Not repeated after the fixes |
| A dry run, and then another backup with running data servers; hard links, the trash, an unlinked open file, names that are not UTF-8; quotas and a mount's caches after `recover` | As documented |
| A rolled-back etcd member beside a lagging one, while the third is absent or stalled | No quorum until the third runs, and no loss |

By reading, the new start order lets no member with lost entries vote. It starts a member in a new case only if a running one belongs to another
cluster, which holds no entry of this one. An id that is unknown counts towards the running majority, so that case waits as before. Five members were not run.

## Limits

- A stripe whose replicas were all rolled back to exactly the backup's version is not recognized as stale beside a changed stripe. This is from reading.
- No command reads `diverged-*` files.
- If the only server that knows of a revocation dies just after `finish-restore`, the key works from 10 s later, as the manual says.

## Changed tests

| Tests | Verdict |
| --- | --- |
| `test_member_from_before_a_restore_rejoins_and_keeps_its_data` | Stricter: both old cases and all assertions remain, the conditional expected failure is gone, and two cases are new |
| `test_operations.py`, `test_stored_clusters.py` | Stricter |
| `test_delayed_repairs.py`, `test_restore_with_old_standby.py`, `sharing.py`, `test_backup.py` | No looser limit. `restore_backup` now stops the data servers with `SIGTERM`, so the crash a second after a commit had no successor; `test_commit_survives_a_crash_of_all_servers_after_a_second` has it |
| `test_key_policy_enforcement.py` | Weaker: a policy that arrives after the clients are admitted is still possible, and its eviction of a mount has lost its test |
| The deleted restore tests, compared by name only | The faults of `test_overwrite_that_may_have_been_marked_is_an_error_after_a_restore`, `test_truncate_that_one_stripe_has_missed_is_an_error` and the tests of modification times had no successor, and each was a find above |
