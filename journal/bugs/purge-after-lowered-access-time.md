# `purge` removed a file that was read seconds ago

**Found by** an independent tester, a model. It needed `touch -d` on the open file, and a failover after the close.

**Cause.** A new term bounds the unknown closes by the access time, which a user can lower.

**Fix.** The bound starts at the later of the access time and the change time.

**Cost.** None.

**Tests.** `FindTest.ReadAfterALoweredAccessTimeCountsAfterAFailover`.
