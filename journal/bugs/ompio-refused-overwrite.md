# A refused ompio overwrite reads as the older bytes, and data sieving clears its mark (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model. A quota refuses an overwrite of ompio. The file is marked, but the lost range reads as the older bytes without an error.
- **Consequence.** A collective write with gaps reads its whole range and writes it back. If one of other blocks follows when there is room again, it rewrites the older bytes and clears the mark. A job without `MPI_File_sync` exits with 0, and its file, with one stale variable, replaces the previous checkpoint.
- **Cause.** `report_ranges()` in `open_file.cpp` sent no `lost_writes`, so only the holes in the range gave `EIO`.
- **Fix.** If the caller's stack shows ompio, the report has a lost write with a new stamp. The older bytes give `EIO`, which terminates a rank that sieves them.
- **Cost.** Those bytes, including the gaps of a refused sieving write, are unreadable until a rewrite or `leasefs accept-loss`.
- **What remains.** The older bytes stay readable after POSIX aio, which large collective writes use, and in a rank that the mount may not trace: that caller may be one that handles the error and relies on them. They also do if the mount gets no stamp, as in a metadata outage, because an estimated one could hide a later write.
- **Tests.** `test_refused_ompio_overwrite_does_not_read_as_the_older_bytes`, `test_collective_write_of_other_blocks_preserves_the_mark_of_a_refused_write`, `test_refused_ompio_overwrite_hides_only_its_range_until_the_loss_is_accepted`, whose case `write_all` is expected to fail.
