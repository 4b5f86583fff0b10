# Growth restored a loss that a rewrite had ended

- **Found by** an independent tester, a model. After a rewrite in place and a growing truncate, the rename gave `EIO`. So it did after `fallocate`, and,
  since [appends are no rewrite](append-counted-as-rewrite.md), after an append. No data was lost.
- **Cause.** Each check compared the rewritten ranges with the current size.
- **Fix.** The commit that completes a rewrite stores `rewritten_end` in the `UnreportedLoss`. A later commit clears it if it leaves a hole after that offset, or if
  its layout predates the abort: both show that the rewrite was only the start of the file. It costs one field in format 4.
- **Rejected.** Adding the growth to `replaced_ranges` would exempt it from a late mark. Ending the loss for good would let a late rank leave the crashed rank's bytes as a hole.
- **Tests.** `test_growth_after_a_rewrite_does_not_restore_the_loss`, `test_only_a_write_that_leaves_a_hole_restores_the_loss`, `test_write_after_a_rewrite_must_continue_it`.
- **A regression of the fix,** found by an independent tester, a model: a header, a growing truncate and a trailer passed as a rewrite, although the lost body was a hole. A write or append
  must now start at or before `rewritten_end`, so an append after a growing truncate restores the loss. Test: `test_header_and_trailer_do_not_replace_a_lost_body`.
