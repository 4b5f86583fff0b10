# A restore silently lost truncates and the last commits

## Found

The manual listed both. A file that was truncated after the backup had its old size, with zeros. A commit of the last
second before the servers were killed could be missing on some stripes.

## Cause

The size could only rise to the end of a replica. A data server saves a commit record a second after it gets it, and its
batches stayed invisible without a trace.

## Fix

Replicas keep the size of their last truncate, and the number of stripes that got it. The restored size is the larger of
that and the end of the data. If a stripe has missed the truncate, the whole file is a lost range. So are the extents of
each transaction that is uncommitted on the newest replica and may have been committed. Reads of such a range fail even
where older bytes are stored.

## What failed

Committing the batches that are found would expose half of a transaction. Saving the record on the data servers before
the reply would add a disk write to every commit.

The first fix missed a stripe without a commit since an earlier restore: it counted as part of that restore's lost history,
and its batches were ignored. An independent tester, a model, showed it. The ids of uncommitted batches now place a replica too.

## Cost

A write that really was uncommitted also makes its file incomplete; `accept-loss` shows the last committed bytes.
Backups of earlier releases restore as before for files that were open and have no later record. A truncate that no
replica had saved is undone, like a `chmod`.

## Test

`tests/cluster/test_restore.py`: `test_truncated_files_keep_their_sizes`,
`test_truncate_that_one_stripe_has_missed_is_an_error`, `test_commit_that_no_replica_has_saved_is_an_error`,
`test_uncommitted_writes_are_errors_until_the_loss_is_accepted`.
