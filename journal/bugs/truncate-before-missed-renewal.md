# A truncate directly after a writer's power loss does not end its loss (open)

- **Found by** the author of the fix in [bug-truncate-preceded-abort.md](truncate-preceded-abort.md), a model, where the rejected options are.
  The complete new file replaces no other until it is written again or `accept-loss` is run. No data is lost.
- **Cause.** For up to a third of a lease, a writer without a segment whose connection stays open looks alive. If the file is empty or has more than 16 writable handles, the truncate does not wait for it, so its abort follows the truncate.
- **Test.** `test_truncate_after_a_power_loss_ends_the_loss[16-0]`, expected to fail.
