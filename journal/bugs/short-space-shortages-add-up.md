# Short shortages of space added up to the timeout

**Found by** an independent tester, a model. Another program filled a disk for 2 s in every 7 s. The third shortage lost a returned write at once,
with `ENOSPC`.

**Cause.** The wait for space restarted only after 10 s without a refusal.

**Fix.** It also restarts when a server stores a batch that it had refused.

**Cost.** A writer on a disk that has space only intermittently gets its error later.

**Test.** `test_write_survives_repeated_short_shortages_of_space` in `tests/cluster/test_move_estimates.py`.
