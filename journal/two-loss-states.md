# Two loss states with exact rules

## Problem

The [incomplete mark](incomplete-mark.md) had grown three kinds of inference. The mount searched a caller's stack and libraries for `ompio`. Writers announced growth, through the data servers during an outage.
The metadata server guessed rewrites from 128 ranges and a checksum. Each had corner cases, which made up 22 rows of the known issues. Open MPI 5 has its components built in, so by default its job
exited with 0 at a quota and replaced the good checkpoint.

## Decision

[docs/reference/posix.md](../docs/reference/posix.md#incomplete-files) has the rules, and [docs/design/protocol.md](../docs/design/protocol.md#lost-ranges) the messages. The environment alone says who is an MPI rank.
The replicas, which know every hole, stamp and writer, say which bytes are lost and whether a file is rewritten. The three commits add 2,372 lines to `src/` and remove 2,514, including the commands without a key.

| Where the lost ranges are kept | Verdict |
| --- | --- |
| A list without a limit in the metadata | Rejected, not built: one strided checkpoint can have millions of ranges, in every snapshot and view. |
| Marked extents that replace the bytes in the index | Rejected, not built: a refused overwrite would destroy saved bytes, which `accept-loss` must bring back. |
| A second file | Rejected, not built: it needs placement, quota and repair of its own, and is not atomic with a read. |
| A list with stamps beside each replica's index, committed like a write | Chosen. 3,000 scattered overwrites read exactly. Beyond 524,288 extents in a replica, their hull counts. |

The hull is journaled first, because the mount may die or find the cluster full before it records the ranges. Bytes outside the hull are certainly not lost, so they stay readable in that case.

"Opened after the loss" compares layout ids. For a crashed mount the limit is the id counter at the end of its connection, not at its eviction: a job that is requeued at once would otherwise have rewritten the file too early.

## Results

`test_mpi_libraries.py` on one machine, with 4 ranks of 4 MiB: Open MPI 4 from Debian, and Open MPI 5.0.11 and MPICH 5.0.2 from conda-forge; a quota and a full cluster; independent and collective writes; the defaults and the packaged setting.
Of the 24 jobs, 6 exited with 0, none of them with the setting. Every rename was refused, and every requeued job succeeded without `accept-loss`.

With 4 ranks of 16 MiB, the collective writes of `ompio` in both versions hung for the test's 120 s after the refusal (4 cases). The likely cause is that only the failed aggregator leaves the cycle of 32 MiB; it hangs on tmpfs too.

## Wrong guesses

- Lost stores into a mapping first hid their whole page, whatever its stamp. That hid the bytes of the next lock holder, and those of the machine that had won a conflict. Stores that lose a conflict now hide only bytes from before the descriptor's open.
- The checkers of the simulator and of recorded histories allowed a short read only at a lost write. In one full run, 21 seeds failed on such reads.
- An evicted library client reported nothing, since its file already may be incomplete. A rewrite that ended one byte before its lost writes then counted as full. It now reports their end.

## What became weaker

- Without notices, nobody knows how far a crashed mount had written, and a rewrite of the committed size counted as full.
- `cp` and `SEEK_DATA` no longer fail on the holes of a file that only may be incomplete, unless its directory has `require_complete`. So `mv` to another file system removed the source.
  [remaining-losses](remaining-losses.md) has the fixes of both, and the later outcomes of the rows below.
- Repeating only the lost writes no longer clears a state. A rewrite by data sieving reads holes, so it needs a truncate first.

## The former known issues

| Test of the row | Outcome |
| --- | --- |
| `test_copy_by_reads_of_a_file_with_a_crashed_writer_fails` and three more, `test_archive_of_a_file_with_a_lost_tail_fails` | Specified; `require_complete` refuses them (`test_require_complete_stops_every_copy_and_rename`) |
| `test_rewrite_must_exceed_a_header_of_several_commits`, `test_lost_tail_needs_a_rewrite_after_a_long_outage_of_all_mirrors`, `test_relayed_notice_survives_a_restart_of_mirrors_with_hung_disks` | Specified by the definition of a full rewrite. Still a possible loss, so one row stays open, and it is wider than these were. |
| `test_receiver_of_a_descriptor_that_dies_of_a_detaching_unmount_replaces_no_file` | Fixed: after `umount -f`, only a RELEASE is a clean close |
| `test_refused_write_of_a_built_in_component_is_reported`, `test_refused_write_of_a_hidden_rank_is_reported`, `test_refused_write_of_an_instrumented_program_blocks_the_rotation`, `test_next_shared_write_preserves_the_mark_of_a_refused_one` | Fixed |
| `test_copy_from_a_writable_descriptor_of_an_empty_incomplete_file_fails` | A deviation: the kernel sends no request (`test_deviations.py`) |
| `test_lost_store_does_not_read_as_the_older_bytes`, `test_lost_store_beside_another_commit_is_unreadable` | Fixed |
| `test_lost_pattern_is_unreadable_until_it_is_rewritten`, `test_lost_overwrite_late_in_a_transaction_is_unreadable` | Fixed |
| `test_failed_read_of_an_untraced_rank_terminates_the_job`, `test_refused_ompio_overwrite_hides_only_its_range_until_the_loss_is_accepted` | Fixed |
| `test_no_block_of_a_failed_strided_write_reads_as_zero` | Fixed. The skipped blocks of an overwrite keep their older bytes, in a file that is incomplete. |
| `test_mpi_read_after_a_forced_unmount_is_correct_or_fails`, `test_truncate_after_a_power_loss_ends_the_loss` | Open |
| `test_files_that_are_closed_just_before_a_forced_unmount_replace_others`, `test_idle_handle_does_not_prevent_the_rename_of_a_complete_file` | Specified: no clean close |
| `test_another_client_may_repeat_the_writes_of_an_evicted_one`, `test_another_client_repeats_the_writes_of_two_aborts` | Specified: only a full rewrite counts |
| `test_complete_rewrite_ends_an_unreported_loss` | Fixed for a mapping that changes every byte; a write-back omits unchanged ones |
| `test_refused_posix_write_of_a_library_has_no_effect`, `test_refused_posix_write_of_a_rank_leaves_the_older_bytes_readable`, `test_refused_strided_write_leaves_the_bytes_in_its_gaps_readable` | Specified: every byte of a rank's refused system call counts |
| `test_holes_between_many_lost_ranges_are_readable` | Specified: every hole gives `EIO` |
| `test_lost_store_hides_no_other_byte` | Specified in the manual: a write-back has whole pages |

## Changed and deleted tests

| Tests | Change and reason |
| --- | --- |
| `test_write_notices.py`, `test_unsaved_write_notices.py`, `reserved_message_file_test.cpp`; in `test_rewrite_recognition.py`, five on announcements and lists of ranges; `test_head_from_a_late_writer_is_no_rewrite` | Deleted with the notices and the inference |
| `lost_ranges_test.cpp`, `lost_writes_test.cpp`, and parts of the unit tests of writes, recalls and range sets | Deleted with the capped lists; see `lost_extents_test.cpp` and `loss_migration_test.cpp` |
| `test_copy_hole_detection.py`; the failing copies in `test_copy_programs.py` and `test_open_loss_limits.py` | Deleted; `test_loss_states.py` has them below `require_complete` |
| `test_mpi_hidden_saved_bytes.py`, `test_refused_posix_write_of_a_{rank,library}_has_no_effect`, `test_failed_posix_read_of_a_rank_raises_no_signal` | Deleted: a rank's own calls count like those of `ompio` |
| The other `test_mpi_*.py` on ignored errors | Same faults. They expect the state for any code in a rank, and a truncate in place of a repetition. A write after a lost lock marks the file, where it raised `SIGBUS`. |
| `test_library_losses.py`, `test_library_recovery.py`, `test_loss_report_accuracy.py`, `test_rewrite_recognition.py`, `test_allocated_bytes.py`, `test_failover.py` | Same faults; they rewrite the whole file. Two lose a positional write in place of an append, which sets no state after a crash. |
| `test_lost_range_precision.py`, `test_lost_checkpoints.py`, `test_mount_consistency.py`, `test_writers_without_segments.py`, `incomplete_file_test.cpp` | Holes give `EIO`, as does the end of the file before a refused write, and only a truncate to 0 cancels a late report. |
| `test_unchecked_writes.py` | Higher directories can be renamed. Its injector waits until the mount has stopped: once, under load, the job had saved its file first. |
| `test_mount_shutdown.py`, `test_open_waits_and_races.py`, `test_rename_with_idle_handle.py` | They expect `may_be_incomplete` without a clean close. The variant of an exited program with `umount -f` is gone, because its RELEASE races with the abort. |
| The checkers in `tests/history` and `tests/simulation` | A read may stop at a hole or within the hull. A state is false only if the file has lost nothing. The older bytes of a reported loss are now a violation. |
