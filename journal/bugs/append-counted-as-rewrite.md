# An unrelated append cleared the mark of a lost tail

- **Found by** an independent tester, a model. An append that was as long as a lost tail cleared its mark, prevented a late mark, or ended an unreported loss.
  The file then replaced a saved one.
- **Cause.** `WrittenRanges` counted every write as a rewrite. An append lands on a lost tail only because that tail is missing.
- **Fix.** An append counts neither in the rewritten ranges nor in their checksum. A write with hidden flags at the end of the file still counts unless
  the descriptor has `O_APPEND`, because a sequential rewrite through io_uring consists of such writes. So does an append by the library client that has lost the
  bytes: it got the error, and repeating the call is its recovery.
- **Cost.** A job that appends its lost records again needs a truncate or `accept-loss` before its rename. Clients of earlier releases still count appends.
- **Tests.** `test_append_does_not_clear_the_mark_of_a_lost_tail`, `test_append_does_not_repeat_the_aborted_write_of_another_client`,
  `test_later_append_does_not_replace_a_lost_append`, `test_rewrite_by_io_uring_replaces_a_lost_tail`.
