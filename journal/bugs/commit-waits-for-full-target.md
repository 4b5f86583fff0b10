# A commit whose only replacement target was full ended in a timeout

- **Found by** the simulator, with seed 97. A mirror's disk filled and its replacement began, and then all other disks filled for good. `fsync` gave `ETIMEDOUT` after more than `operation_timeout`.
- **Cause.** Only a refused WRITE counted as a lack of space. The metadata server answered `kRetryLater` while the target was syncing, whatever stopped its copy.
- **Fix.** It answers `kNoSpace` if all servers of the stripe are up, those that are not in sync are full, no copy advances, and no server is expected back. The client then waits as after a refused WRITE.
  Earlier clients would give up at once, so only a request with `accepts_no_space` gets that answer.
- **Cost.** An `fsync` or `close` then waits for space for half of `operation_timeout`, no longer for all of it.
  The fix had two regressions, both fixed: [background commits](background-commit-ends-with-enospc.md) and [retries](commit-retries-without-delay.md).
- **Test.** That seed of `simulated_cluster`, which fails without the fix. Later changes can shift the seed.
