# A second restore undid a `chmod` of a file with stale batches

**Found by** an independent tester, a model. The first restore had met uncommitted writes of the file, and the owner had accepted the loss.

**Cause.** Such a file got no change marker, because its next record aborts the batches that a later backup may commit.

**Fix.** It gets none only while it has a loss state. Until `accept-loss`, keeping the batches matters more.

**Cost.** None.

**Tests.** `test_second_restore_notices_a_chmod_after_an_accepted_loss`.
