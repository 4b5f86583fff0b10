# The head from a reopened handle counted as a rewrite

- **Found by** an independent tester, a model. The tail's writer crashes. The other writer loses its lease and then writes the head. The file replaced a checkpoint.
- **Cause.** `record_rewrite` takes the reopened layout for a later open, and the size of the lost tail was unknown.
- **Fix.** A rewrite must reach [the announced end](unreported-loss.md), which also gives the cost and the remaining case.
- **Test.** `test_head_from_a_reopened_handle_is_no_rewrite`.
