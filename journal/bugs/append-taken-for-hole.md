# An append and a write in one commit restored an unreported loss

- **Found by** an independent tester, a model. A crashed writer's file was rewritten. One handle appended, wrote directly behind that, and closed. The rename of the complete file gave `EIO`.
- **Cause.** `rewritten_ranges` omits [appends](append-counted-as-rewrite.md), so `continues_rewrite` took the appended range for a hole.
- **Fix.** The commit names the offset from which it has written every byte, including appends (`last_run_offset`). It continues a rewrite if that offset is at most `rewritten_end`. An append still replaces no lost byte.
- **Rejected.** `written_bytes` cannot show that appends fill a gap, since overwrites count in it.
- **Cost.** One field in LAYOUTCOMMIT and in format 5. It is absent with an older client, and once a transaction has had 256 separate ranges; such a commit still restores the state.
- **Tests.** `test_append_and_write_in_one_commit_continue_a_rewrite`, `test_mixed_commit_continues_a_rewrite_only_without_a_hole`.
