# A rename stayed refused after two handles repeated the lost writes

- **Found by** an independent tester, a model. Two library handles that were open at once each repeated half of the lost writes.
- **Cause.** Each handle copied the remainder at its open, and its commit overwrote the shared remainder with that copy.
- **Fix.** A commit intersects the shared ranges with its copy, and subtracts the checksum of its own writes. Both range sets are supersets of the bytes that are
  still lost, so their intersection is one too.
- **Cost.** One intersection for each commit that repeats lost writes.
- **Tests.** `test_writes_that_two_handles_repeat_allow_the_rename`, `test_concurrent_handles_must_commit_every_lost_row`.
