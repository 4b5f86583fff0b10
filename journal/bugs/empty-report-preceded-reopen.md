# A crash after an earlier expiry left no unreported loss

- **Found by** an independent tester, a model. A writer resumed after its lease had ended, and crashed before its next call. Its half-written file replaced a checkpoint.
- **Cause.** `retire_handle` sent the empty report at once, but only the next call reopened the file. Meanwhile the metadata server knew of no writer.
- **Fix.** An open file is reopened in the background, and the report follows the new layout. If the reopen fails, the report waits for a later one or for `close`.
  A rename by the same client that has overtaken the report is repeated after it.
- **Cost.** One OPEN for each writable handle after an expiry or eviction, for which `close` may wait. A file whose handle has lost a lock replaces no other until
  that handle is closed.
- **Test.** `test_file_of_a_crashed_writer_replaces_no_other_after_an_earlier_expiry`, `test_writer_renames_its_open_file_directly_after_an_eviction`.
