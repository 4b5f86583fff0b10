# After a restore, a partly deleted file read as zeros (open)

**Found by** an independent tester, a model. A file grew into new stripes after the backup, and was deleted while one data server was down. After the
restore, `fsck` passed, and `get` returned the full size with half of it as zeros.

**Cause.** That server's replicas were adopted with their size. The deleted stripes had no data in the backup, and so counted as holes.

**Partial fix.** A commit needs a full set of mirrors. `DeletedFileDetector` counts the reported replicas of each stripe with a commit from after the
backup, and one for each server without a complete report. If they are too few and a stripe within the size has no data, the file becomes incomplete.
The counts are journaled, so they survive a failover. While a report is awaited, such a file waits. If all reports are complete, the mark adds an abort
record, because a repeated restore finds full sets of replicas after the repair.

**Cost.** One journal record for each inventory page with such stripes, and the counts until the file's first change. A sparse file that was written after
the backup waits for all its mirrors to report or be drained. It is marked although intact if a damaged replica had been removed and not yet replaced.

**Open.** The reports equal those of an intact sparse file if a server is lost or lacks a disk, or if all mirrors of each remaining stripe were down during
the deletion. A restore that is repeated before the last report sometimes returns zeros too, probably after a repair. A record of the written stripes on each replica would
cover these. It changes the data servers' format, and was not tried.

**Tests.** `tests/cluster/test_restore_of_deleted_files.py`; those with `UNDETECTED_DELETION` are expected failures. So is the repeated case of
`test_partly_deleted_file_reads_no_zeros_after_an_interrupted_restore`, which passed for its author and then failed twice.
