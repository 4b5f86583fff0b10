# A drain's limit could not be lifted, and its wait outlived the server

**Found by** an independent tester, a model, as leads from reading the code. `--rate 0` left an earlier limit in force.
`drain --wait` never ended if the server was removed between two of its polls.

**Cause.** A rate of 0 stood for an absent option, and a server that the status omits had no state.

**Fix.** The option is sent whenever it is given. A removed server, which must have been drained, ends the wait.

**Cost.** None.

**Tests.** `test_waiting_drain_ends_if_its_limit_is_lifted_and_the_server_removed` in `tests/cluster/test_operations.py`.
