# An upgrade marked a repaired file again

**Found by** an independent tester, a model. A truncate had cleared `is_incomplete` under 0.2.0. After the upgrade `get` failed again, unless a snapshot had come between.

**Cause.** Formats 2 to 5 end a loss while they apply a truncate or a commit. The replay used the rules of format 7. The same brought
`may_be_incomplete` back after a rewrite.

**Fix.** `LegacyLosses` replays those records by their own rules, so the result equals that from a snapshot.

**Cost.** None.

**Tests.** `test_loss_that_a_truncate_has_ended_does_not_return`, and six cases of `LegacyReplayTest`.
