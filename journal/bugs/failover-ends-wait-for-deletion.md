# A failover ended the wait for a removed file

- **Found by** an independent tester, a model. With one failover, a rotation of checkpoints under a quota gave `EDQUOT`. The removed file was closed within the 3 s for which a call must wait.
- **Cause.** `PendingDeletions` started each term empty, although the state had files without names.
- **Fix.** A term starts with each such file that has a layout or is retained. Its timeout starts [when grace ends](deletion-during-grace-frees-no-space.md).
- **Cost.** A takeover makes one pass over the journaled layouts. The time of an unlink is not journaled, so a file that was removed long ago and is still open also delays `EDQUOT` and `ENOSPC`, until 3 s after grace.
- **Tests.** `test_write_after_a_failover_waits_for_an_earlier_deletion`, `test_write_after_a_second_failover_waits_for_a_retained_file`.
