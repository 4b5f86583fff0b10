# After a restore, a partly deleted file read as zeros (open)

**Found by** an independent tester, a model. A file grew into new stripes after the backup, and was deleted while one data server was down. After the
restore, `fsck` passed, and `get` returned the full size with half of it as zeros.

**Cause.** That server's replicas were adopted with their size. The deleted stripes had no data in the backup, and so counted as holes.

**Partial fix.** A commit needs a full set of mirrors. `DeletedFileDetector` counts the reported replicas of each stripe with a commit from after the
backup, and one for each server without a complete report. If they are too few and a stripe within the size has no data, the file becomes incomplete.

**Cost.** Memory for each such stripe until the last report. An intact sparse file is marked too if a damaged replica had been removed and not yet replaced.

**Open.** The counts are not journaled, so a failover between the reports defeats the check. From reading, so does a server that is lost or has yet to
report, an outage of all mirrors of each remaining stripe, and a repeated restore after the repair. A record of the written stripes on each replica
would cover these; it was not tried.

**Tests.** `tests/cluster/test_restore_of_deleted_files.py`; `has_failover` is an expected failure.
