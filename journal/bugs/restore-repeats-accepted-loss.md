# A second restore marked a file again after `accept-loss`

**Found by** an independent tester, a model. After a restore and `accept-loss`, a new backup was taken and the file was rewritten. A restore
of that backup marked it again.

**Cause.** A file without a change continues its first restoration, for which the old abort record still counted.

**First fix.** If such a file has no mark in the backup, the restoration drops its lost ranges and stores the id of the accepted abort. A
replica's abort record is ignored only if it has exactly that id, and a commit from after the first restore follows. Raising
`first_open_layout_id` instead would also hide the aborts of a server that had not reported yet.

That missed each stripe that got a truncate but no commit, as after `O_TRUNC` and a short write. A mark for uncommitted batches returned
too, because the first change aborts them.

**Fix.** The first change after `accept-loss` tells every stripe that [the file lacks nothing](restore-marks-intact-file.md). The
restoration also keeps the epoch of a partial truncate that was accepted.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_loss_that_was_accepted_before_the_backup_marks_no_file` and the two after it.
