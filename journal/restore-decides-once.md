# A restore decides once, and deletes nothing

## Problem

A restore merged each reported replica into the backup as it arrived, while clients wrote. It inferred the history of a replica from
layout ids, and the permissions from commit records without batches. At least 57 bug entries concerned it, and 16 known issues were open.
It also deleted every file that the backup lacked: after backup 1, a new file, backup 2 and a restore of backup 1, the replicas were
gone within seconds, and backup 2 could not bring them back.

## Decision

[operations.md](../docs/recovery.md#restore-the-metadata) has the procedure, and
[metadata-format.md](../docs/design/metadata-format.md#restoring-a-backup) the rules. Only the chosen options were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| How clients, repairs and deletions wait | A separate `RestoreService` runs in place of the `ActiveService`, and resigns at the end | A flag that each service checks: every new service could forget it. A decision in the command, which rewrites etcd: not atomic against running servers |
| How the inventories arrive | Pulled in sorted pages by `finish-restore`, and merged by file id, so memory is bounded | Pushed and journaled: a record for each replica, and decisions in the order of arrival |
| What lost+found is | Ordinary files without a name, whose replicas stay unchanged | Renamed replica files: no repair or drain, and a later restore would need to rename them back. A directory: root on every client could read it |
| A disk that missed the restore | Refused and unchanged, so another restore can use it | Joining as empty, with its files renamed: it needs twice the space, and hides the mistake |
| Two histories with one version | Each stripe record has the restore number, and the metadata keeps it per stripe, only for files that are written after a restore | The number on the disk alone: a repair copies a replica to a disk with another past |
| The striping of an unknown file | In each record. For older replicas, any unit and count that map all extents to their stripes, by a greatest common divisor | Asking the operator |
| The permissions of a recovered file | Root and 0600 | Those of the backup: the bytes may follow a `chmod`, `chown`, ACL or move |
| Uncommitted batches | Aborted with the file's next record | Aborted at once: a later backup may have their commit, and would no longer match |
| The archive | A command that tails etcd, so it can run on any machine and disk | Inside the standbys: a slow archive disk would delay a takeover |

A growth by `truncate` then had no stripe record, so a restore undid it like a rename. [Change markers](remaining-losses.md#restores) now cover it.

### Journals of formats 3 to 5

Their applier appended the owner, mode, count, growth and loss records implicitly, so the stripe versions depend on about 800 lines
that were to be deleted, including the inference of rewrites.

| Option | Outcome |
| --- | --- |
| Keep that code for the replay | Exact, and nothing is deleted |
| Refuse a journal with untrimmed records | It refuses every cluster that was stopped within a second of a `close` |
| Replay without the records, and let each trim correct the version | Exact once a stripe is trimmed. Otherwise a replica with the higher true version would skip a commit |
| The same, with 32 records without effect before the untrimmed ones, and idempotent commits and truncates | **Lost a saved commit** in CI. A trim counts the unlisted records, so it reached the replay's lower bound while the last commit was on no disk, and the replay dropped it. I had judged that window negligible; it is half a second after a `chmod` and two commits |
| Dropping the padding only at a trim that follows the last record by a second | It passed, but depends on the replicas' speed, and 32 is no bound: a loop of `ftruncate` exceeds it |
| Count an upper bound of the unlisted records from their causes, and drop only the records that a trim covers even then | Chosen: independent of timing. Every stripe that was written since the last snapshot stays padded, with at least 8 records, until the new release trims it |

The bound must cover each cause in those releases' appliers: permissions, paths, growth, stripe counts and loss statuses.
`test_crash_at_a_random_time_before_the_upgrade_loses_nothing` exercises all but the last.

A first version sent every padded file with an open writer to lost+found. The fixtures of formats 3 to 5 have such a file, so the replicas now report
whether the backup's writers have a later record. A second version tolerated a replica that is ahead only by an abort record just in clusters without an earlier restore.
The random history found the file that this misplaces: the abort of stale batches can follow a backup.

### Review

A model that had not written the code found these defects on running clusters. `test_restore_review.py` has their tests.

| Defect | Fix |
| --- | --- |
| A mount that survived the restore kept its view, whose change count was above the backup's, and read old bytes | A restore advances the change counts |
| After a wrong backup, a repair removed the replicas that alone had the batches of a later commit | Every replica of the best version with fewer uncommitted batches is retired |
| A paused archiver appended the records of a new cluster, whose journal had the same id 0 | Each new leader starts a new file, after the check of the cluster id |
| A recovered file returned older bytes for lost writes, for a stale stripe, and for a commit that only some stripes had saved | `may_mix_versions`: all of it gives `EIO` until `accept-loss` |
| A replica with only an abort record outranked the data of an earlier history | A replica that never had data loses |
| Two restores with one number merged different files | The second disk is refused |
| Restoring the archive directory after a mistake restored the mistake | The command and the manual name the earlier file. The newest one stays the default, as after any later loss of etcd |

## Measurements

One run on one loaded machine (load 70 to 80 on 32 cores), with 4 data servers on tmpfs and files of 100 bytes that 16 clients create. The delay is from the return of a `mkdir` under that load until
its record is in the archive's file.

| Files | Archive delay, median and maximum | `finish-restore` of an empty backup, all to lost+found | Then of the archive, all in place |
| --- | --- | --- | --- |
| 2,000 | 19 ms, 102 ms | 0.47 s | 0.39 s |
| 20,000 | 12 ms, 53 ms | 2.6 s | 1.8 s |

The cluster was healthy 1.3 to 1.7 s later. Large replicas, real disks and separate machines were not measured. In the simulator, `RestoreTest` crashes the metadata server or half of the data servers at each step of the decision, and has one case with 200 servers.

## The known issues

| Test of the row | Outcome | Now in |
| --- | --- | --- |
| `test_later_history_replaces_an_adopted_replica`, `test_replica_of_the_later_history_is_noticed_after_a_change`, `test_restore_of_a_later_backup_keeps_the_latest_commit`, `test_commit_after_a_later_backup_is_noticed_after_a_change` | Fixed: the order of starts is irrelevant, and nothing changes before the decision | `test_later_history_wins_at_any_version_and_the_other_is_kept` |
| `test_commit_of_the_older_history_is_kept_or_reported` | Fixed: the replica is kept and counted as diverged | The same |
| `test_move_between_private_directories_of_two_users_exposes_no_later_bytes` | Fixed | `test_bytes_from_after_a_restriction_stay_private` |
| `test_file_that_stays_in_a_private_directory_keeps_its_mode` | Specified: a file in place keeps its mode, and a written one is root's | The same |
| `test_restore_detects_a_disk_replacement_under_an_earlier_release`, `test_missing_stripe_of_an_earlier_release_marks_the_file` | Fixed: every hole of a file in lost+found gives `EIO`, whichever release wrote it | `test_replaced_disks_give_no_zeros`, `test_partly_deleted_file_reads_no_zeros` |
| `test_restore_waits_for_servers_that_joined_while_the_others_were_down` | Specified: the file is the backup's. The server is refused with its data intact, and another restore uses it | `test_abandoned_servers_keep_their_data_for_another_restore` |
| `test_writer_from_after_the_backup_leaves_an_unreported_loss` | Specified: an `open` whose writes reached no disk leaves no trace, and the file is exactly the backup's. The archive has the `open` | `test_file_of_an_interrupted_writer_replaces_no_file` |
| `test_file_of_an_idle_crashed_writer_is_readable_after_a_restore`, `test_rewritten_file_is_readable_after_a_restore`, `test_sparse_file_with_one_intact_mirror_is_readable_after_a_restore` | Specified: a file that changed after the backup is in lost+found, and its stored bytes read | `test_abort_after_the_backup_moves_the_file_to_lost_found`, `test_each_kind_of_change_after_the_backup` |
| `test_late_report_of_a_new_stripe_leaves_the_file_readable`, `test_late_replica_with_only_reported_commits_does_not_mark_the_file` | Gone: no report is late | `test_clients_repairs_and_deletions_wait_for_the_end` |

## Changed tests

| Tests | Change and reason |
| --- | --- |
| 22 files `test_restore*.py`, `test_fsck_partial_commits.py`, and the restores in `test_operator_procedures.py` and `test_backup.py` | They asserted the merge. Their faults are in `test_restore.py` (changes, deletions, writers, a random history with a crash during the decision), `test_restore_disks.py` (late, added, stale, replaced and unreadable disks), `test_restore_histories.py` (two restores, older and later backups), `test_restore_access.py` (permissions, trash, quotas), `test_archive.py` and `formats/test_earlier_journals.py`. Those that mixed releases in one cluster have no successor, because the handshake refuses that |
| `test_stored_clusters.py` | Stricter: a restored fixture needs no `accept-loss`, and has no zero padding |
| `test_key_policy_enforcement.py` | Two tests started servers after the clients were admitted. They now start them before `finish-restore`, with the same copies of the policies |
| `test_delayed_repairs.py`, `test_operations.py`, `test_etcd_members.py`, `test_restore_with_old_standby.py`, `sharing.py` | They run `finish-restore`. In `test_operations.py` only the newest bytes are now accepted |
| `SnapshotTest`, three tests of adoptions | Deleted with the mutation; one test of the padding is new |
| `RecallTest.TruncateRecallsWritersBeyondTheNewSizeOnce` | A growth has no record |
