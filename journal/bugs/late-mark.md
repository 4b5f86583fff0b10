# A late mark damaged what was saved after the loss

Found by an independent tester, a model. A mount was stopped beyond its lease. The restarted job rewrote the file in place, or truncated it to 100 bytes and
wrote further on. The mount resumed and marked the file: MPI ranks could not open it, and a hole gave `EIO`.

## Cause

The server ignored a report only after a truncate to 0. It kept nothing else of what had happened since the abort.

## Fix

The [unreported loss](unreported-loss.md) collects the ranges that were truncated, or written by later handles. The report loses those ranges if its last stamp
precedes the abort. The record outlives the report, so a repeated one gets the same result.

Writes of handles that were opened before the abort are not collected. The mark then covers them, but they stay readable.

The [two loss states](../two-loss-states.md) have replaced this: only a truncate to 0 cancels a late report (`test_late_mark_spares_only_an_emptied_file`).

Cost: see there. Tests: `test_late_mark_spares_a_rewritten_file`, `test_late_mark_spares_truncated_bytes`, `IncompleteFileScenario.InterleavedRewriteSupersedesAnUnreportedLoss`.
