# A write to one stripe never got the last resort

**Found by** an independent tester, a model. A sole writer reached 3 of 8 data servers, and wrote to a stripe on two of the others. It lost the
write with `ETIMEDOUT`, although its file should leave those servers after 30 s.

**Cause.** With at most two silent servers, a client keeps reporting suspicions. It sent one report per server at a time, so a running suspicion
suppressed each failure report, and only those count for the last resort.

**Fix.** Only a report of the same kind suppresses another. The tester's case now succeeds after 42 s.

**Cost.** Up to twice as many LAYOUTERROR calls about a failing server.

**Test.** `test_client_that_reaches_three_of_eight_servers_saves_one_stripe` in `tests/cluster/test_isolated_writer.py`.
