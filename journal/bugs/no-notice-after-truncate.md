# A sequential write after a truncate sent no notice

- **Found by** an independent tester, a model. A write continued at its handle's previous offset after a truncate to 0, and was lost. A shorter write at offset 0 then counted as a rewrite.
- **Cause.** `WriteNotice` exempted each write that continued the previous one, although the truncate had withdrawn the notice of that run.
- **Fix.** A run is exempt only within the transaction that started it at offset 0; see [bug-header-update-counted-as-rewrite.md](header-update-counted-as-rewrite.md).
  A truncate ends the transaction, and its new epoch resets the count of notices.
- **Cost.** One LAYOUTGET for such a write.
- **Test.** `test_sequential_write_after_a_truncate_is_announced`.
