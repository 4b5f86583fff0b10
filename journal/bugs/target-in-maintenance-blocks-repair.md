# A copy's target in maintenance prevented a repair

**Found by** an independent tester, a model. The target of a running drain was stopped for maintenance while no stripe was degraded. Then the
source failed. The stripe kept one copy for the whole maintenance period, although another server had room.

**Cause.** The planner counted the incomplete replica on the stopped server as the replacement of the failed one. The same held for the
target of a repair.

**Fix.** If a replica of the stripe is retired or due for repair, a syncing replica whose server has been down for `repair_delay` is replaced,
whatever its maintenance period. Without such a failure, a move still waits for its target, and a mirror in maintenance stays.

**Cost.** The partial copy on the stopped target is discarded.

**Tests.** `test_move_target_in_maintenance_delays_no_repair` in `tests/cluster/test_delayed_repairs.py`. In `PlacementSafetyTest`:
`RepairTargetInMaintenanceIsReplacedAfterRepairDelay`, `MoveTargetInMaintenanceIsReplacedOnlyAfterAFailure` and `SyncingMirrorInMaintenanceIsNotReplaced`.
