# A successful close left an unreported loss

- **Found by** an independent tester, a model. A program closed its synced file after its lease had ended, and exited. The rename gave `EIO`.
- **Cause.** The close did not wait for the report that nothing was lost.
- **Fix.** The library's close waits for it.
- **Cost.** Such a close takes up to `operation_timeout` while no metadata server answers, and then still succeeds.
- **Test.** `test_file_that_is_closed_after_an_expiry_replaces_another`.
