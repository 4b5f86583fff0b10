# A lost store read as the older bytes

- **Found by** an independent tester, a model. After a conflict in a mapped page, the file was incomplete, but the lost range gave no `EIO` if it had been written after the descriptor's open.
- **Cause.** Lost stores had the stamp of that open, so that they would hide nothing of the other machine.
- **Fix.** They have the stamp at which their page was last read or written back. Only the other machine's bytes are later.
- **Cost.** About 20 bytes for each page that is read beside a writable descriptor, until the last close.
- **Test.** `test_lost_store_hides_the_bytes_that_its_page_has_had`.
