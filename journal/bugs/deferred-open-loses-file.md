# A failover or a full quota deleted the file of a deferred open

**Found by** an independent tester, a model. Another machine replaced the file, and the descriptor gave `ESTALE` without an eviction.

**Cause.** After a failover, the client discarded the layout that its earlier ticket had reclaimed, because no handle had it.
And a request that lacked space ended the retention for every client with deferred opens, also after a stall of a second.

**Fix.** The client keeps a layout while an open of its file is deferred. A lack of space ends the retention only for silent clients, as it does after a failover.

**Cost.** Such a request waits for a stalled or dead mount with deferred opens, for up to one lease.

**Not changed.** A deferred OPEN that the server refuses, as at the limit of layouts, still confirms the revocation. Otherwise one descriptor would retain every removed file of the cluster.

**Tests.** `ReclaimedLayoutStaysUntilTheDeferredOpenHasItsOwn`, `FullQuotaKeepsTheFileOfADeferredOpen`.
