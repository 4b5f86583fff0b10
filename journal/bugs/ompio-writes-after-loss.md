# The writes of ompio after a lost write got no mark

- **Found by** an independent tester, a model. A mount is paused for a lease while a rank has an uncommitted header, which is then marked as lost. The rank's later writes fail with `EIO`, ompio returns `MPI_SUCCESS`, and the job exits with 0. Their ranges get no mark and read as zeros. Once another writer has rewritten the header, the file has no mark and replaces the previous checkpoint.
- **Cause.** For `kDataLost`, `record_write_result()` sent `SIGBUS` only if the file had no mark, and marked nothing. It relied on `fsync`, which the job need not call, and on a mark that another write can clear.
- **Fix.** Every such write raises `SIGBUS`. A mark of its range would not do: the descriptor gets no new layout, so the mark would have the time of the old one, and a truncate since then would void it.
- **Cost.** A job that would have seen the error in its next `MPI_File_sync` ends at the write.
- **Test.** `test_ompio_write_after_a_lost_write_is_saved_or_marked`.
