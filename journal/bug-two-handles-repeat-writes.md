# A rename stays refused after two handles repeat the lost writes (open)

- **Found by** an independent tester, a model. Two library handles that are open at once each repeat half of the lost writes.
- **Cause.** From reading: each overwrites the shared remainder with its own copy.
- **Fix.** None has been tried.
- **Test.** `test_writes_that_two_handles_repeat_allow_the_rename`, an expected failure.
