# The loss of the largest rack stopped grace, evictions and marks

**Found by** an independent tester, a model. With racks of 4, 2 and 1 servers, a writer blocked for good after the repair had finished, and `cp` copied half a checkpoint of a crashed writer.

**Cause.** The lease timers had their own definition of an outage, which counted servers and never ended. It also skipped the marking of silent clients.

**Fix.** They use the failure detector's outage, and silence never waits for one.

**Tests.** `LargestRackTest.*`.
