# Copies without a source delayed all repairs

**Found by** an independent tester, a model. After a restore, a lost server was drained. Large files had been deleted after the backup, and the
intact files with higher ids kept one copy for the 11 minutes of observation. The drain of a server that had lost files with `--mirrors 1`
had the same effect on the next server failure.

**Cause.** Every syncing replica counted against the budget of concurrent copies for up to 10 minutes, even if no server had its stripe. The
next such files then filled the budget again.

**Fix.** A copy counts only while its target is up and its stripe has a replica that is in sync and up. The first condition covers a twin: copies to a
stopped target held the budget that their own replacements needed. Drains and rebalances use the same count.

Not starting such copies was rejected without a trial: a retired or syncing replica may have the data, and the metadata server cannot tell.

**Cost.** The lost stripes of a drained server get their new replicas at once, not a few every 10 minutes. Until the files are removed, each
target retries every 2 s, and one with several disks keeps the estimated size reserved on a disk. Copies whose source or target returns can exceed the
budget; the job limits of the data servers still bound them.

**Tests.** In `tests/cluster/test_delayed_repairs.py`: `test_files_deleted_after_the_backup_delay_no_repair` and
`test_drain_of_lost_unmirrored_stripes_delays_no_repair`. `PlacementSafetyTest.CopiesToAStoppedTargetDoNotExhaustTheRepairBudget`.
