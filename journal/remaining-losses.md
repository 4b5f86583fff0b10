# The remaining losses and wrong answers

The [two loss states](two-loss-states.md) and the [new restore](restore-decides-once.md) left some cases open, of which 0.2.0 (commit 071fcf7) had refused two.

## A lost tail and a short rewrite

After a crash, a rewrite of the committed bytes ended `may_be_incomplete`, although the lost writes lay beyond them. No rule can be exact: a mount that dies with a buffered write at offset 0 and
one that dies with it at offset 4 have sent the same messages. A requeued job must pass in the first case, and the same calls must fail in the second.

| Option | Verdict |
| --- | --- |
| Only a truncate or `accept-loss` ends an unreported loss | Exact, but every MPI job that is requeued in place needs an operator |
| Notices again | They cost a journaled round trip per mount and file in each checkpoint, and had three known gaps |
| A notice without a reply | No wait, but it is lost in the partition or failover that often comes with the crash |
| The rewrite must exceed the size at the writer's last commit | Refuses the requeued job after a crash between `fsync` and `close`, and in every preallocated file |
| Each replica keeps the end of each aborted layout's batches, and the rewrite must reach it | Chosen. No cost before a loss. It misses only what was still buffered, which an idle mount sends after 0.5 s |
| In addition: an overwrite of a file below 1 MiB that adds no byte does not count, if a crashed writer has left no batch | Chosen for those buffered writes. It errs towards a refusal, which a truncate ends |

**Wrong guess.** The last rule first ignored the batches. Two scenarios then failed in which a lost overwrite of a few bytes was rewritten, although the replicas showed where the writer had been.

**Specified,** although 0.2.0 refused it in most cases: unsent writes beyond a rewrite that adds bytes or has 1 MiB. Every byte of such a file is the rewriter's, as after `O_TRUNC`
(`test_rewrite_after_unsent_writes_counts_only_if_it_has_every_byte`).

**Proof.** Run A: a mount opens an empty file, buffers 4 bytes at offset 0 and loses power; a requeued job writes 4 bytes at offset 0 and renames. Run B is the same with the first write at offset 8.
No surviving machine differs between the runs unless the write waited for a message. So at most two of these hold: a buffered write waits for no server, A's rename succeeds, and B's fails.
0.2.0 gave up the first, for one write of each descriptor, and still passed B if the second write was the far one. To be exact, every extending write of a checkpoint would wait for a round trip.
The watchdog could report the end offset from shared memory, but only after a crash of the daemon alone, so the result would depend on the kind of crash.

**Reviewed before the release, and kept.** The goal was one rule that refuses all that 0.2.0 refused, lets a requeued job pass and adds no wait. The proof excludes it, so each candidate gives up one of the three. None was built.

| Candidate | What it gives up |
| --- | --- |
| After a crash the end is unknown, until a truncate to any size bounds it | The requeued job. `MPI_File_open` has no `O_TRUNC`, so a job that does not set the size fails at every requeue until somebody removes the file. One crashed machine in a checkpoint causes that. |
| The same only if the crashed writer has no uncommitted batch | The same whenever the crash hits a barrier, and an unsent write beyond a stored one stays silent |
| The same unless the rewriter is an MPI rank | Requeued jobs outside MPI; it stays silent for ranks, and needs a new journaled field |
| A rewriter with `O_CREAT` counts as a new job | It is inference, and FUSE omits that flag from the OPEN of an existing file |
| The first extending write of a transaction waits for its batch, or for an unjournaled notice | A round trip for each mount and file, and writes that return during an outage. Later writes of the transaction stay silent, as in 0.2.0. |

The first is the only exact one. It would turn a common fault into an outage of the job, to refuse a file in which every byte was written after the crash, by descriptors that were opened after it.

## `mv` to another file system

The kernel answers `EXDEV` itself, so the mount sees a copy and a removal. 0.2.0 failed `SEEK_DATA`, which also stopped `cp`, against the rule that such a file reads as its committed state.
Now the thread that has looked for the holes cannot remove the file. `mv` exits with an error and keeps the source; its copy stays. Refusing the removal to every reader was rejected: a restart reads a
broken checkpoint and then removes it. As in 0.2.0, a move by plain reads, or of a file below 1 KiB or without holes, succeeds.

## Restores

| Case | Outcome |
| --- | --- |
| A `chmod`, `chown`, ACL or growth of an unwritten file is undone | Fixed. A change that may take access away, or a growth, appends one record without effect to one stripe, outside the commit path. The file then goes to lost+found by the ordinary rule. |
| The same for a directory, an empty file or a move | Specified: they have no replica. With and without the `chmod`, the backup and all disks are equal, so a rule that closes this directory closes every one. Only a second journal on the data servers could tell, and the archive is that journal. A single counter on each disk would only say that something has changed, which is always true. |
| A stripe whose remaining replicas were rolled back to exactly the backup's version | Fixed by the [file version](#a-stripe-that-was-rolled-back). |
| Nothing reads `diverged-*` | Fixed: `lost-found export`. Adopting them under a new file id was rejected, because each log's header and segments carry the id. |

### A stripe that was rolled back

Its replicas equalled those after a commit to the other stripes alone. That held for a rollback to any later state too, not only to the backup's.

| Option | Verdict |
| --- | --- |
| Flag every file whose stripes have different last commits | Sound, but it flags every partial overwrite |
| Flag a stripe with a single remaining replica | Misses two rolled-back mirrors, and a stale mirror beside a rolled-back one |
| The number of stripes in each commit record | Needs an entry for each layout in each replica's inventory, 4,000 for a checkpoint, and misses a lost truncate |
| Shares of a checksum that add up to 0 over a commit's stripes | One number for each replica, but two journaled fields, and it cannot say which stripes are current |
| The sum of all stripe versions, added when a record is sent | Chosen. One number for each update and replica, and nothing in the journal |

The highest file version describes a state that no replica is ahead of, so an equal sum proves that every stripe is in that state. A lower sum flags the file, unless every stripe with data
has the highest file version. That errs towards the flag if a whole stripe is lost and the others were last written by different commits.

## Others

| Case | Outcome |
| --- | --- |
| A silent reader gets `ESTALE` after a failover and a removal | Fixed: removed files are retained until every client has reclaimed or is evicted. A shortage of space or quota ends that, so a dead client fails no write; `df` can lag by `eviction_timeout`. Journaling the soft layouts at the start of the silence would miss a client that falls silent with the failover. |
| `ompio` reads after `umount -f` | [Fixed](bugs/ompio-forced-unmount.md), except for about 0.1 s, which is a deviation |
| `fgetxattr` returns an old ACL | A deviation. I suspected the mount's cache of 50 ms, but the kernel answers while the daemon is stopped (`test_descriptor_shows_a_changed_acl_after_a_stat`). An invalidation before each reply would prevent that caching. It was not built: it raises `attr_version`, so the permission checks of concurrent opens would discard each other's sizes. |
| `ompio` hangs after a large refused collective write | Not the file system: with 4 ranks of 16 MiB on a tmpfs of 6 MiB, Open MPI 4.1 hung until its timeout of 25 s. With 4 MiB it exited with 0, and ROMIO reported both. |
| Expired tickets after two clocks stop together | [Specified](bugs/peer-clock-limits.md). The two servers see what they would see in a failover, in which I/O must continue. No such write can be committed. |
| `Open.needs_space_grant` | It was already deleted. A search for unused functions, members and protocol fields found one accessor and one field. |

## Writes that are lost with an error

Three rows stay open, because each fix that was found costs more than its case. `test_unavailable_mirrors.py` shows that a mount loses nothing in the first two: it waits past `operation_timeout`, and then commits.

| Row | Fix | Why it was not built |
| --- | --- | --- |
| A mirror fails, and no other server has room. A library client times out. | Refuse the write beforehand | Two new servers could then not relieve a full cluster; the two tests demand opposite results for one state. A cluster of two servers has the same limit. |
| | Commit with one copy | The next failure would lose saved data. |
| A library client reaches few servers, and times out | Move shared and large files for it too | One client with a broken link would move the checkpoint of 4,000 to the servers that it reaches. A limit on the writers would pass the test and leave the row. |
| | Send its writes through a server that it reaches | The real fix, but a second write path, with its own flow control, ticket renewal and confirmation. Too large for the last change before a release. |
| Another program fills a disk, and no other server has room | A mount waits without a timeout | The job's next write gets `ENOSPC` anyway, so its checkpoint still fails, and its `close` would then hang. |
| | Preallocate each grant on every mirror | Grants take up to half of the free space, and `open` would wait for each server of the file. A fixed reserve would cover only small writes. |

## The losses of 0.2.0

Each row of the first three tables of known issues at commit 071fcf7, in their order, by its first test.

| Row | Became | How |
| --- | --- | --- |
| `test_copy_by_reads_of_a_file_with_a_crashed_writer_fails` | Specified | It reads as the committed state; `require_complete` refuses it |
| `test_rewrite_must_exceed_a_header_of_several_commits` | Partly fixed | Specified for unsent writes; see above |
| `test_lost_tail_needs_a_rewrite_after_a_long_outage_of_all_mirrors` | Partly fixed | The same |
| `test_writer_from_after_the_backup_leaves_an_unreported_loss` | Specified | The file is exactly the backup's |
| `test_receiver_of_a_descriptor_that_dies_of_a_detaching_unmount_replaces_no_file` | Fixed | Only a RELEASE is a clean close |
| `test_refused_write_of_a_built_in_component_is_reported` | Fixed | A rank is known by its environment |
| `test_refused_write_of_an_instrumented_program_blocks_the_rotation` | Fixed | The same |
| `test_archive_of_a_file_with_a_lost_tail_fails` | Specified | `require_complete` refuses it |
| `test_copy_from_a_writable_descriptor_of_an_empty_incomplete_file_fails` | Deviation | `vfs_copy_file_range` sends no request |
| `test_later_history_replaces_an_adopted_replica` | Fixed | A restore decides once |
| `test_replica_of_the_later_history_is_noticed_after_a_change` | Fixed | The same |
| `test_commit_of_the_older_history_is_kept_or_reported` | Fixed | The replica is kept, counted and can be exported |
| `test_restore_of_a_later_backup_keeps_the_latest_commit` | Fixed | A restore decides once |
| `test_commit_after_a_later_backup_is_noticed_after_a_change` | Fixed | The same |
| `test_syncfs_commits_the_writes` | Deviation | `fuse_sync_fs` sends no request up to Linux 7.3 |
| `test_store_during_extensions_by_two_machines_is_saved_or_reported` | Fixed | [mapped-last-page](mapped-last-page.md) |
| `test_process_that_relies_on_a_lost_lock_cannot_overwrite` | Deviation | No request names the lock |
| `test_lock_on_a_directory_excludes_another_machine` | Deviation | `fuse_dir_operations` has no lock methods |
| `test_hidden_append_skips_a_hole` | Deviation | `fuse_write_flags` omits `RWF_APPEND` |
| `test_write_after_a_clock_stop_and_a_restart_of_the_standbys_too_wins_or_fails` | Fixed | An unverified commit fails |
| `test_lost_store_does_not_read_as_the_older_bytes` | Fixed | Replicas record the lost ranges |
| `test_lost_pattern_is_unreadable_until_it_is_rewritten` | Fixed | The same |
| `test_restore_waits_for_servers_that_joined_while_the_others_were_down` | Specified | The server is refused, and keeps its data for another restore |
| `test_restore_detects_a_disk_replacement_under_an_earlier_release` | Fixed | Every hole in lost+found gives `EIO` |
| `test_missing_stripe_of_an_earlier_release_marks_the_file` | Fixed | The same |
| `test_failed_read_of_an_untraced_rank_terminates_the_job` | Fixed | A caller that cannot be inspected counts as a rank |
| `test_mpi_read_after_a_forced_unmount_is_correct_or_fails` | Fixed, and a deviation | See above |
| `test_no_block_of_a_failed_strided_write_reads_as_zero` | Fixed | Holes give `EIO` |
| `test_refused_ompio_overwrite_hides_only_its_range_until_the_loss_is_accepted` | Fixed | Every refused write of a rank is recorded |
| `test_copy_sees_a_commit_without_another_call` | Deviation | `generic_copy_file_checks` uses the cached size |
| `test_mapping_sees_a_commit_without_another_call` | Deviation | A hit in the page cache sends no request |
| `test_large_read_returns_one_commit` | Deviation | `fuse_direct_io` splits the call |
| `test_earlier_descriptor_on_a_mount_of_the_first_release_reads_no_zeros` | Fixed | The handshake refuses that mount |
| `test_deposed_metadata_server_validates_no_expired_ticket` | Fixed | The probe confirms the term |
| `test_data_server_without_a_peer_clock_refuses_an_expired_ticket` | Specified | See above; fixed for peers of earlier releases |
| `test_modified_client_cannot_pass_a_byte_limit` | Specified | It is charged, and stopped at its next grant |
| `test_move_between_private_directories_of_two_users_exposes_no_later_bytes` | Fixed | A written file goes to lost+found |
| `test_undelete_of_an_old_entry_exposes_nothing` | Fixed | It needs `--to` |
| `test_entry_of_the_previous_release_keeps_its_mode_in_a_changed_directory` | Fixed | No mode is narrowed |
| `test_working_directory_follows_a_move_by_another_machine` | Deviation | `getcwd` reads the directory cache |
| `test_available_space_with_one_mirror_fits` | Fixed | `df` is a lower bound |
| `test_df_shows_all_the_space_of_two_disks` | Specified | The same; its margin is a known issue |
| `test_fallocate_fails_or_reserves_the_space` | Specified | The range must fit now |
| `test_file_with_one_stripe_survives_a_server_failure_on_a_full_cluster` | Open | With an error; [limits of space grants](bugs/limits-of-space-grants.md) |
| `test_write_that_returns_keeps_its_space_against_other_programs` | Open | The same |
| `test_client_that_reaches_three_of_eight_servers_saves_a_file` | Partly fixed | A mount waits. The last resort now begins 30 s before a library client's timeout, or at once. Moving a shared or large file for one client stays refused, because every other writer would wait |
| `KnownIssueHolderBehindVerySlowLinksLosesItsWrites` | No bug | The simulator's network reports no acknowledged bytes |
| `test_stores_beside_another_machines_write_to_the_page_are_saved` | Deviation | `fuse_page_mkwrite` sends no request |
| `test_completely_stored_file_is_charged_in_full` | Fixed | The write-back [asks for pending writes](bugs/write-back-omits-unchanged-bytes.md) |
