# `drain --wait` fails after a metadata outage

- **Found by** an independent tester, a model. A drain waits for `move_delay`, and no metadata server is active for 6 s. The command often fails with
  `cannot proceed ...: it is connecting`, although the data server runs and the drain continues. No data is lost, and repeating the command succeeds.
- **Cause.** `wait_until_done` counts the time in which `get_status` blocks towards the five seconds of an obstacle. The first status of the new term has
  the server as connecting, and the same counters as the last one if nothing had been copied.
- **Fix.** That time no longer counts, for `drain`, `rebalance` and `scrub`.
- **Cost.** A real obstacle is reported later by the time that the status requests take.
- **Test.** `test_waiting_drain_outlasts_a_metadata_outage`. It failed in 5 of 11 runs without the fix.
