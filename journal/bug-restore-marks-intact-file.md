# A restore marks an intact file whose writer was killed (open)

**Found by** an independent tester, a model. After the backup, a signal ends a process that has a file open for writing on a healthy mount,
even without a write. After a restore the whole file gives `EIO`, also if it was rewritten with `O_TRUNC`. `accept-loss` makes all its bytes
readable.

**Cause.** Since [an earlier fix](bug-restore-drops-mark-without-holes.md), each abort record from after the backup marks the file.

**Not fixed.** The inventory has the last aborted layout id and the epoch of the last truncate. It shows neither whether the writer lost
anything, nor which of the two records came first. A fix needs that evidence in the replica's stored summary, which is a change of the disk
format and was not attempted. Dropping the mark without it would return lost bytes as data.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_rewritten_file_of_a_killed_process_is_readable` and
`test_dense_file_with_an_aborted_writer_is_readable`, both expected to fail.
