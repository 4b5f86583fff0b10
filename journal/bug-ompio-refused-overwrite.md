# A refused ompio overwrite reads as the older bytes, and data sieving clears its mark (open)

- **Found by** an independent tester, a model. A quota refuses an overwrite of ompio. The file is marked, but the lost range reads as the older bytes without an error.
- **Consequence.** A collective write with gaps reads its whole range and writes it back. If one of other blocks follows when there is room again, it rewrites the older bytes and clears the mark. A job without `MPI_File_sync` exits with 0, and its file, with one stale variable, replaces the previous checkpoint.
- **Cause.** `report_ranges()` in `open_file.cpp` sends no `lost_writes`, so only the holes in the range give `EIO`. If the older bytes gave `EIO`, that read would terminate the rank.
- **Tests.** `test_refused_ompio_overwrite_does_not_read_as_the_older_bytes`, `test_collective_write_of_other_blocks_preserves_the_mark_of_a_refused_write`.
