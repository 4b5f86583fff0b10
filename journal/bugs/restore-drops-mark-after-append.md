# A second restore dropped the mark of a lost stripe after an append

**Found by** an independent tester, a model. A restore marked a file that lacked a stripe, a client appended to that stripe, and the same
backup was restored again. `get` returned zeros.

**Cause.** The only evidence for the mark was the stripe's version 0, which the append changed.

**Fix.** The first commit or size change of a file that a restore has marked appends its [loss status](restore-marks-intact-file.md). An
abort record at the time of the mark would take a version on each stripe, so that a late replica could no longer be adopted.

**Cost.** One record on each stripe.

**Test.** `test_repeated_restore_keeps_the_mark_of_a_lost_stripe_after_an_append` in `tests/cluster/test_restore_lost_evidence.py`.
