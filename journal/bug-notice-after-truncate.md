# A delayed notice may outlive a truncate (open)

- **Found by** an independent tester, a model, in the code. It has not been reproduced, and has no test.
- **Cause.** A notice names no transaction. One that is resent or forwarded after a truncate raises `announced_end` again, until the last close.
  If a writer crashes before then, a rewrite that ends below that offset is refused. No data is lost.
- **Designed, not built.** The notice carries its transaction number, and the metadata server ignores it once that transaction is committed.
