# Repeated failovers kept a drain from moving an open file

**Found by** an independent tester, a model. With a failover every 8 s and a `move_delay` of 15 s, nothing moved.

**Cause.** Each term started the delay anew.

**Fix.** The journal has the time and the id counter at the start of a drain. For a writer from before it, the delay counts from that time.

**Cost.** Two fields of a server. A file that is opened later still waits for one whole delay within a term.

**Tests.** `RepairTest.FailoverDoesNotRestartTheMoveDelayOfADrain`.
