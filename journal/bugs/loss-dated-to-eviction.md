# A loss was dated to the eviction, so a partial checkpoint replaced the good one

- **Found by** an independent tester, a model. A rank's mount was evicted or disconnected, and rank 0 then truncated the file or wrote fill values. The first rank's later writes were lost or refused, and set no state.
  In the other direction, a report that arrived after a truncate to any size but 0 marked bytes that the truncate had removed.
- **Cause.** One time served two purposes. It was lowered to the abort, so that a lost write hides nothing of the next lock holder, and then also decided what cures the loss. A rewrite was judged by layout ids alone.
- **Fix.** [A loss has the time of its write call](../loss-rules.md). Only the stamp that hides older bytes is lowered.
- **Tests.** `test_loss_times.py`, `FillValuesBetweenTheDisconnectionAndALostWriteAreNoRewrite`, `LaterCallCuresALostWriteOnlyIfItCoversIt`, `test_loss_states_follow_the_model`.
