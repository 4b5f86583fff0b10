# `fsck` ended without a report if a stopped server was not yet marked as down

**Found by** an independent tester, a model. For some seconds after a failover, a drained and stopped server made `fsck` print
`Connection refused` and exit with status 1.

**Cause.** The search for stored files that no longer exist returned the error of any listing. It used the server list from before the tree walk,
so a reboot during the walk had the same effect.

**Fix.** After a failed listing `fsck` reads the states of the servers again. It skips one that is drained, or down by then, as it always skipped
those that are down. It retries any other one for three seconds, and then lists it as a problem in a complete report. Errors such as a refused key still end it.

**Cost.** Up to three seconds more if a server is unreachable.

**Tests.** `tests/cluster/test_fsck_after_failover.py`.
