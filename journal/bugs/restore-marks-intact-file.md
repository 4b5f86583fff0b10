# A restore marked an intact file whose writer was killed

**Found by** an independent tester, a model. After the backup, a signal ended a process that had a file open for writing on a healthy mount,
even without a write. After a restore the whole file gave `EIO`, also if it had been rewritten with `O_TRUNC`.

**Cause.** Since [an earlier fix](restore-drops-mark-without-holes.md), each abort record from after the backup marked the file. The
replicas did not show whether the file lacked anything.

**Fix.** The unused `batch_count` of an abort record is now a `LossStatus`: whether the file has lost ranges or an unreported loss. When that
changes later, by a truncate, a rewrite, a report or `accept-loss`, the same journal record appends another abort record, for an id that no layout
has. A replica keeps the last status in its summary. A restore marks the file unless each stripe with an abort says `LOSS_NONE`. Earlier
releases apply these records and drop the status, which then counts as a loss.

Keeping only the order of aborts and truncates would not do: a truncate of an empty file has no record, and neither has a report.

**Cost.** One record on each stripe for each change of the status, only in files that have had an abort. The records take versions, so the
metadata format version is 4.

**Limit.** A file that still had an unreported loss when etcd was lost is marked, although its writer may have lost nothing.
Expected to fail: `test_file_of_an_idle_crashed_writer_is_readable_after_a_restore`.

The backup and the replicas of that file are the same as those of a writer that had buffered an overwrite, and reported its loss after the backup while the
data servers were down. Reads of the second file must fail, and `test_overwrite_that_may_have_been_marked_is_an_error_after_a_restore` requires that. To
tell them apart, each handle would have to journal its first write before the call returns, and could not start to write during a failover. That was not built.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_rewritten_file_of_a_killed_process_is_readable`,
`test_dense_file_with_an_aborted_writer_is_readable` and `test_restore_marks_a_file_only_if_its_last_loss_remains`.
