# Repeated writes between lost ranges keep a rename refused (open)

- **Found by** an independent tester, a model. With more than 256 lost ranges, the documented recovery ended in `EIO`.
- **Cause.** `RepeatedWrites::record_write` subtracts the checksums of writes in the filled gaps, which were never lost.
- **Fix.** None has been tried.
- **Cost.** None yet.
- **Test.** `test_writes_that_are_repeated_since_the_last_sync_allow_the_rename`.
