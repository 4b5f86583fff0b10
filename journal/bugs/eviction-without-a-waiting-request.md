# Leases and layouts ended although no request waited for them

**Found by** an independent tester, a model. A killed or unreachable requester, a drain, a migration, a read-only mapping and a pause of the metadata server each cost a client its writes.

**Cause.** A recall kept its deadline, in plain cluster time, whatever had become of the request that started it. Every space recall was a conflict.

**Fix.** Only a [`Requester`](../early-evictions.md) that still waits ends anything early, and the log names it.

**Tests.** `EarlyEvictionScenario.*`, `ScarcityTest.DrainEvictsNoHolderOfAGrant`, `ScarcityTest.LowerQuotaEvictsNobody` and `test_stalled_mounts.py`.

**Still open.** A read on a writable descriptor evicts a silent writer even if its program has been killed meanwhile: `test_killed_program_evicts_nobody[read]`.
