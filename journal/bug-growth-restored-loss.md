# Growth restores a loss that a rewrite has ended (open)

- **Found by** an independent tester, a model. After a rewrite in place and a growing truncate, the rename gives `EIO`. So it does after `fallocate`, and,
  since [appends are no rewrite](bug-append-counted-as-rewrite.md), after an append. No data is lost; `accept-loss` ends it.
- **Cause.** Each check compares the rewritten ranges with the current size.
- **Designed, not built.** The commit that completes a rewrite sets a flag in the `UnreportedLoss`. A commit that adds more size than bytes clears it, and so does growth by a layout
  from before the abort: both show that the rewrite was only the start of the file.
- **Draft.** `drafts/growth-after-rewrite.patch` was never compiled. It stores the end of the rewrite instead of a flag: the byte count misses a hole if the same commit
  also overwrites, or if `fallocate` has already raised the size.
- **Rejected.** Adding the growth to `replaced_ranges` would exempt it from a late mark. Ending the loss for good would let a late rank leave the crashed rank's bytes as a hole.
- **Tests.** `test_growth_after_a_rewrite_does_not_restore_the_loss`, `test_only_a_write_that_leaves_a_hole_restores_the_loss`, expected to fail.
