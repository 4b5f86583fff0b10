# An uncommitted write to one new stripe hides another, missing stripe in a restore

Found by an independent tester, a model. It is a gap in 5294ec4; 4a339d2 reads the zeros in any case.

**How it shows.** Stripe 2 is first committed after the backup, and a writer has uncommitted batches on the unused stripe 1 when the
cluster stops. No server reports stripe 2 in the restore. A read of its committed bytes returns zeros without an error (CO26). Without the
uncommitted write it fails.

**Cause.** `has_missing_stripe` adds each stripe with uncommitted ranges to `known_count`, although `used_stripe_count` includes it only
if its transaction was committed. Only the uncommitted ranges are then marked.

**Fix.** Only stripes with a version count. The replicas do not tell whether the count refers to the stripe with the uncommitted batches or
to a missing one.

**Cost.** If the first commit of a stripe reached another stripe, but none of its own mirrors, the whole file is marked instead of that
commit's ranges. It was incomplete in either case, and `accept-loss` keeps its bytes.

**Test.** `test_missing_stripe_is_detected_beside_an_uncommitted_write`
