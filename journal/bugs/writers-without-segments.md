# A crashed writer without a write segment left no unreported loss

- **Found by** an independent tester, a model. After a recall, its incomplete file replaced a checkpoint.
- **Cause.** `remove_layout` and `flush_source_files` considered only layouts with a write segment.
- **Fix.** Each aborted layout that may write now leaves the loss. A flag in `EndLease` and `RemoveLayout` selects that rule, so old records replay unchanged.
  A rename flushes each layout that may write. It finds their files in `writable_file_ids`, an index that is not stored.
- **Cost.** More files need `accept-loss` after a crash. A rename sends a LAYOUTFLUSH to each appender of a shared log, not only to the last one, and
  waits up to a lease for one that is stopped.
- **Tests.** `test_file_with_lost_stores_replaces_no_other_after_a_recall`, `test_rename_flushes_a_writer_without_a_segment_after_a_failover`.
