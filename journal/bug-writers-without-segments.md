# A crashed writer without a write segment leaves no unreported loss (open)

- **Found by** an independent tester, a model. After a recall, its incomplete file replaced a checkpoint.
- **Cause.** `remove_layout` and `flush_source_files` consider only layouts with a write segment.
- **Fix.** None has been tried. It needs a flag in `EndLease` and `RemoveLayout`, so that old records replay unchanged.
- **Cost.** None yet.
- **Test.** `test_file_with_lost_stores_replaces_no_other_after_a_recall`.
