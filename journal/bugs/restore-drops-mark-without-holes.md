# A restore dropped the mark of a lost tail or overwrite

**Found by** an independent tester, a model. After the backup, a mount lost a file's tail or an overwrite, and marked the file or crashed. After the restore,
`fsck` passed, `get` returned the short or half-old file, and a rename replaced the last good checkpoint.

**Cause.** [The earlier fix](restore-incomplete-mark.md) let an abort count only in a file with holes, and only for the holes.

**Fix.** The replicas do not show which bytes were marked. An abort record from after the backup, or a report that is outstanding in the backup,
therefore makes the whole file a lost range that hides its bytes. The inventory no longer counts visible bytes.

The restore also ended the leases of the backup's writers without an [unreported loss](unreported-loss.md). It now leaves one. A later restore
does not turn that one into a mark, since those clients were stopped.

**Cost.** Each file whose writer was aborted since the backup needs `accept-loss` after a restore, even if nothing was lost or it was rewritten; so does one with
an unreported loss in the backup. A file that was open for writing in the backup cannot replace another until it is rewritten or accepted.

**Not fixed.** A writer that opened an existing file after the backup, and still had unsent writes when etcd was lost, leaves no trace: the replicas
store no record of an open or a close. The file has its last committed state. A trial appended a
[loss status](restore-marks-intact-file.md) at the first writable open and the last close, and passed the test. It was not adopted: it adds two records
to each written stripe for every reopen, still misses files without data, and has run only part of the tests.

A second attempt, `071fcf7:journal/drafts/restore-open-writers.patch`, puts an open and a close record on one stripe. It passes the test, the metadata unit tests and 200
simulator seeds, but was withdrawn. The records take stripe versions, so a write to one stripe also changes another, and a late replica of that one can no longer
be adopted: `test_replicas_that_appear_after_a_change[other_stripe]` fails. A flag outside the stripe versions would avoid that, but needs its own delivery and copying.

A third review wrote no code. The draft could skip its record while a late replica is possible, as [permission records](permission-records-set-late-replica-aside.md) now do.
Its cost in plain use would remain: each writable open of an existing file, even without a write, changes a stripe version, so readers drop their cached bytes and an unreachable one
delays the open. The alternative is a list of reopened files that some data servers store like the server list. Sent at once, it costs a synchronous file replacement for each reopen and close.
Sent with a delay, it misses the test's writer. In both forms, a restore refuses the rename of an intact file whose close had not reached the list.

**Tests.** `test_file_of_an_evicted_writer_replaces_no_file_after_a_restore`, `test_overwrite_that_may_have_been_marked_is_an_error_after_a_restore` and
`test_writer_in_the_backup_leaves_an_unreported_loss` in `tests/cluster/test_operator_procedures.py`.
`test_holes_of_a_file_with_an_aborted_writer_are_errors` expected a file without holes to be readable at once. That was right: the file
had lost nothing, and this fix [marks it falsely](restore-marks-intact-file.md). The test now expects `EIO`, and the same bytes after `accept-loss`.
Its old assertion is `test_dense_file_with_an_aborted_writer_is_readable`, which passes with the loss status.
