# After a failover, one late client filled an empty cluster or quota

**Found by** an independent tester, a model. A write of 100 bytes to 80 free GiB evicted a paused mount, and `df` showed 0 after a crash.

**Cause.** A new term presumed 256 MiB for each stripe of each layout, charged that to spares too, and recalled it as a conflict.

**Fix.** `PresumedSpace`: 256 MiB for each client, and after grace at most half of the room. It evicts nobody, and `df` ignores it.

**Tests.** `ScarcityTest.LateClient*` and `ScarcityTest.SilentClient*`.
