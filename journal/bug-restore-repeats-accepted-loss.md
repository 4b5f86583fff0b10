# A second restore marked a file again after `accept-loss` (open)

**Found by** an independent tester, a model. After a restore and `accept-loss`, a new backup was taken and the file was rewritten. A restore
of that backup marked it again.

**Cause.** A file without a change continues its first restoration, for which the old abort record still counted.

**Partial fix.** If such a file has no mark in the backup, the restoration drops its lost ranges and stores the id of the accepted abort. A
replica's abort record is ignored only if it has exactly that id, and a commit from after the first restore follows. Raising
`first_open_layout_id` instead would also hide the aborts of a server that had not reported yet.

**Limit.** From reading: a mark for uncommitted batches or a partial truncate still returns, and needs a second `accept-loss`.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_loss_that_was_accepted_before_the_backup_marks_no_file`.

**Not fixed.** That test, which overwrites the file through the library, passes. The tester's scenario `accepted_loss`, which rewrites it
through a mount with `O_TRUNC`, still shows the false mark. The remaining cause is unknown, and it has no test yet.
