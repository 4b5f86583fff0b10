# A delayed notice outlived a truncate

- **Found by** an independent tester, a model, in the code. A data server that was paused with a relayed notice forwarded it after the write's commit and a truncate.
  After the writer's crash, a complete rewrite that ended below that offset was refused. No data was lost.
- **Cause.** A notice named no transaction. One that was resent or forwarded after a truncate raised `announced_end` again, until the last close.
- **Fix.** The notice carries its transaction number, and the metadata server ignores it once that transaction is committed. A truncate first commits the writes that it removes.
- **Cost.** A data server keeps one notice per layout and transaction, no longer per layout. A notice that an earlier release sends or forwards has no number, and counts as before.
- **Test.** `test_notice_that_is_forwarded_after_a_truncate_is_ignored`.
