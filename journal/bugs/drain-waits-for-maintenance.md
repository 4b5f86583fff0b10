# A drain waited for a server in maintenance without a reason

## Found

By an independent tester, a model. `drain --wait` stayed at 100% with an empty `problem`.

## Cause

A replica leaves only when a full set is up, and the other mirror was stopped. No obstacle was recorded for that.

## Fix

The planner records the server, `status` names it, and `drain --wait` fails with that reason. The drain goes on when the
server returns.

## Cost

None.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `DrainNamesTheServerInMaintenanceThatItWaitsFor`.
