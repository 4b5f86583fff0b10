# One user's rate limit fails the stores and delays the unlocks of others (open)

- **Found by** an independent tester, a model. A user with `qos --max-rate 64K` called `msync` for 1,024 separate pages. On the same mount, root's unlock by `close` and a program start took 16 s, until the limit was removed.
  Root's store into the last page of a file that another machine extended was lost, with `EIO`.
- **Cause**, from reading. A write-back waits in `QosPolicy::charge_bytes` before the mount answers it. The kernel allows 256 background requests for each mount, and RELEASE, readahead and other write-backs queue behind them.
  `drop_last_page` gives up after a quarter of a lease, so any slower write-back during the recall of a size pin loses the store, also without a rate limit.
- **Not tried.** Answering a write-back first, and charging its bytes to the user's next call.

Expected to fail, for what is still open: `test_rate_limit_fails_no_store_of_another_user` and `test_rate_limit_delays_no_unlock_of_another_user`.
