# A crashed writer without a write segment leaves no unreported loss (open)

- **Found by** an independent tester, a model. After a recall or an earlier expiry, its incomplete file replaced a checkpoint.
- **Cause.** `remove_layout` and `flush_source_files` consider only layouts with a write segment. After an expiry, `retire_handle` sends the empty report before the file is reopened.
- **Fix.** None has been tried. The first case needs a flag in `EndLease` and `RemoveLayout`, so that old records replay unchanged; the second, a reopen before the report.
- **Cost.** None yet.
- **Test.** `tests/applications/test_writers_without_segments.py`.
