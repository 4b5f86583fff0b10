# `quota set` returned before the writers knew a lower limit

**Found by.** An independent tester, a model, by reading the code.

**Symptom.** With a paused mount, the command returned at once, while that mount still held a grant from the old limit.

**Cause.** The command waited only for files that entered a quota.

**Fix.** Grants that the new limit does not cover become invalid too, and the command waits for their return.

**Cost.** A round trip to the writers, and up to a lease for one that does not answer.

**Test.** `test_lowering_a_limit_waits_for_the_writers` in tests/applications/test_quota_limits.py.
