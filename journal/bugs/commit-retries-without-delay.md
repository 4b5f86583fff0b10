# A commit with too few failure domains is repeated without a delay

- **Found by** an independent tester, a model. It is a regression of b017dc9.
- **How it shows.** A file is created while one of two servers is down, and that server is then drained. `fsync` sends 15,000 to 20,000 LAYOUTCOMMITs per second
  for half of `operation_timeout`, and then gives `ENOSPC`. Commit 4a339d2 sends one, and fails at once.
- **Cause.** `commit_transaction()` presumes that the server has waited before each `kNoSpace`, but `check_mirror_count()` refuses at once.
- **Test.** `test_commit_without_enough_failure_domains_is_retried_with_a_delay`.
- **Fix.** The client waits 200 ms before each repetition.
- **Cost.** A commit that was refused for lack of space is repeated 200 ms later.
