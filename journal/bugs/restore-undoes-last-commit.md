# A restore returned older bytes in place of a commit without an error

**Found by** a model, in a review. The data servers crashed within a second of the commit, before they saved its record, and the backup was older than the writer.

**Cause.** The replicas then hold the commit's batches as uncommitted ones, and the file matched the backup.

**Fix.** Saved bytes that such batches cover give `EIO` until `accept-loss`. Saving the records sooner was rejected: it costs syncs and only shortens the
window. So was a move to lost+found, which would take its name from every file that was being extended.

**Cost.** The same error follows an overwrite that was never committed.

**Tests.** `test_bytes_that_a_later_writer_may_have_replaced_give_an_error`.
