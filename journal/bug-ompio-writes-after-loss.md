# The writes of ompio after a lost write get no mark (open)

- **Found by** an independent tester, a model. A mount is paused for a lease while a rank has an uncommitted header, which is then marked as lost. The rank's later writes fail with `EIO`, ompio returns `MPI_SUCCESS`, and the job exits with 0. Their ranges get no mark and read as zeros. Once another writer has rewritten the header, the file has no mark and replaces the previous checkpoint.
- **Cause.** For `kDataLost`, `record_write_result()` sends `SIGBUS` only if the file has no mark, and `is_error_ignored()` returns false. It relies on `fsync`, which the job need not call, and on a mark that another write can clear.
- **Possible fix.** Send `SIGBUS` in this case too, or mark each failed range.
- **Test.** `test_ompio_write_after_a_lost_write_is_saved_or_marked`.
