# A rate-limited drain held up repairs

## Found

By an independent tester, a model. A server failed during `drain --rate 64K`, and half of its stripes were still
degraded a minute later.

## Cause

Moves and repairs shared one budget of concurrent copies.

## Fix

Repairs count only the copies of degraded stripes. Moves count all copies, so they yield to repairs.

## Cost

Up to twice as many copies can run at once.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `SlowDrainDelaysNoRepair`.
