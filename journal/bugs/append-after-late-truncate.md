# An append after a timed-out `ftruncate` left a gap of zeros

- **Found by** an independent tester, a model. `ftruncate(0)` waited for a paused writer and gave `ETIMEDOUT`. The same handle appended at the old size. The writer resumed, the
  truncate took effect, and `close` succeeded: the file was 17 zero bytes and the record.
- **Cause.** A truncate does not recall the layout that has sent it, because that handle pauses its writes until the reply. The timeout ended the pause, but not the request.
- **Fix.** Before its next write, the handle sends a SETATTRIBUTES without attributes and fetches the view (`ResizeCanceller`). That request changes the file after the truncate's
  [`caller_deadline`](late-request-of-killed-caller.md), so the truncate is either in the view or refused. It needs no change of the protocol.
- **Twins.** `fallocate`, positional writes and the truncate of a killed caller on a mount take the same path. A truncate by path, an `O_TRUNC` and the truncate of another handle recall the
  writer, whose commit makes the server refuse them.
- **Rejected.** Ending the layout could delete a file without a name. Any later request usually cancels the truncate through `completed_below`, but not while an older one is outstanding.
- **Cost.** Two round trips and a new `st_ctime` at the first write after such a timeout. That write times out while no metadata server answers.
- **Tests.** `test_append_after_a_timed_out_truncate_leaves_no_gap`, which fails in about half of the runs without the fix, and `test_timed_out_truncate_precedes_a_later_append_or_has_no_effect`.
  The tester's `late_truncate_leaves_gap.py` failed in every run, and now passes.
