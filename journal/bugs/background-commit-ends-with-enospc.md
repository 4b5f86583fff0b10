# A background commit loses its writes while a failed disk is out of use

- **Found by** an independent tester, a model. It is a regression of b017dc9.
- **How it shows.** One disk of a server fails, and neither its other disk nor another server has room for the lost replicas. After half of
  `operation_timeout` a mount aborts the writes of an idle descriptor, although no call waits for them. The disk returns, and `fsync` gives `ENOSPC`.
  Commit 4a339d2 saves the writes. docs/design/protocol.md says that background commits outlast `operation_timeout`.
- **Cause.** `commit_transaction()` consults `extends_timeout` only for timeouts, and the refusal is now `kNoSpace` instead of `kRetryLater`.
- **Test.** `test_background_commit_waits_for_a_failed_disk`.
- **Fix.** `extends_timeout` also extends the wait for space.
- **Cost.** A commit that no call awaits keeps its writes in memory for as long as the space is missing.
