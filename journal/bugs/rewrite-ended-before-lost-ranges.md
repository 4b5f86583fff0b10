# A rewrite counted although it ended before known lost ranges

- **Found by** an independent tester, a model. A library client aborted a write at offset 100, and a write of 4 bytes at offset 0 let the file replace another.
- **Cause.** `is_repaired` compared a rewrite only with the size and the announced end.
- **Fix.** The lost ranges of an abort raise the end that a rewrite must reach. That end survives a merge with an abort whose ranges are unknown.
- **Cost.** After such a loss, a smaller output needs a truncate or `accept-loss`.
- **Test.** `test_header_update_does_not_replace_a_known_lost_range`.
