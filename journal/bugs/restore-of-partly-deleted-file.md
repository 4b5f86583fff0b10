# After a restore, a partly deleted file read as zeros (open for files of earlier releases)

**Found by** an independent tester, a model. A file grew into new stripes after the backup, and was deleted while one data server was down. After the
restore, `fsck` passed, and `get` returned the full size with half of it as zeros.

**Cause.** That server's replicas were adopted with their size. The deleted stripes had no data in the backup, and so counted as holes.

**First fix.** A commit needs a full set of mirrors. `DeletedFileDetector` counts the reported replicas of each stripe with a commit from after the
backup, and one for each server without a complete report. If they are too few and a stripe within the size has no data, the file becomes incomplete.
The counts are journaled, so they survive a failover. While a report is awaited, such a file waits. If all reports are complete, the mark adds an abort
record, because a repeated restore finds full sets of replicas after the repair.

**Cost.** One journal record for each inventory page with such stripes, and the counts until the file's first change. A sparse file that was written after
the backup waits for all its mirrors to report or be drained. It is marked although intact if a damaged replica had been removed and not yet replaced.

**What that missed.** The reports equal those of an intact sparse file if a server is lost, or if all mirrors of each remaining stripe were down during
the deletion. A restore that was repeated before the last report returned zeros in 5 of 8 runs. In exactly those, the first restore had repaired the
remaining replica, so the second found a full set. That depends on the random placement.

**Second fix.** Each stripe record has the number of the file's stripes with records, and a replica reports that of its last record. If the restored file has
fewer stripes, all of it is a lost range. This is part of the restored view, so a later report withdraws it and a failover keeps it. A copy has the count too.

A commit to only new stripes appends one record with the count to one older stripe. That suffices. If a surviving stripe is at least as new as a missing one,
the count of the newest survivor is too high. Otherwise only survivors existed at the first write of the oldest missing stripe, and one of them got the record.
Appending it to all stripes would cost a number of records that is quadratic in the stripe count.

**Cost.** Metadata format 5. One or two bytes for each record in messages and logs, and 8 in memory. At most one more record for each stripe in the life of
a file, or two in a restored file; no commit to a stripe with records adds any. A kill within a second of an abort can mark a file whose empty stripes had not saved that record.

**Limits.**

- A replica that was down before the missing stripe was written shows an earlier committed state of the deleted file, with the holes of that time. The first
  fix stays, and marks such a file if a mirror is missing.
- While a server has not reported since a restore, a stripe that is unchanged since then gets no count record, which would set its late replica aside.
- Records that an earlier release has made or stored have no count. Until its next write, such a file has only the first fix. No rule can do better on those
  reports; `test_missing_stripe_of_an_earlier_release_marks_the_file[False]` is an expected failure.

**Tests.** `tests/cluster/test_restore_of_deleted_files.py`, `tests/cluster/test_restore_missing_stripes.py`,
`test_partly_deleted_file_reads_no_zeros_after_an_interrupted_restore`.
