# After a restore, a stripe with only unreadable mirrors read as zeros

**Found by** an independent tester, a model. The stripe was first written after the backup, and the operator moved both replicas away, as the log says.
`fsck` passed.

**Cause.** The report of an unreadable replica only raised a replica count. The stripe kept version 0, and so was a hole.

**Fix.** The `RestoredStripe` of a stripe without a version lists the servers that could not read it. The whole file is a lost range until those replicas,
or one with a version, are reported. The [stripe counts](restore-of-partly-deleted-file.md) also detect replicas that were removed without a report.

**Cost.** Metadata format 5, and one more journal record for each such replica. An unreadable replica with only uncommitted batches marks its file too.

**Limit.** If a restore is repeated after the move, and the file has no other stripe, nothing shows the write: the file has the state of the backup.

**Tests.** `test_stripe_with_unreadable_mirrors_reads_no_zeros`, `test_only_stripe_with_unreadable_mirrors_marks_the_file`.
