# After a restore, a stripe with only unreadable mirrors reads as zeros (open)

- **Found by** an independent tester, a model. The stripe was first written after the backup, and the operator moves both replicas away, as the log says. `fsck` passes.
- **Cause,** from reading. Nothing marks a file whose reported stripe has version 0.
- **Fix.** None has been tried.
- **Test.** `test_stripe_with_unreadable_mirrors_reads_no_zeros`, expected to fail.
