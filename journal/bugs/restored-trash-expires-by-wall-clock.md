# After a restore, the wall clock alone expired the trash

**Found by** an independent tester, a model, as a lead from reading the code.

**Cause.** A restore advances the cluster time by two years, but renewed only the wall time of each entry's expiry. So a
[step of the wall clock](clock-step-empties-trash.md) could empty the trash again.

**Fix.** It renews both. That costs nothing beyond the earlier fix.

**Test.** `RestoreRestartsTheTrashRetentionInClusterTime` in `tests/unit/metadata/state/snapshot_test.cpp`.
