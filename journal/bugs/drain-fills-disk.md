# A drain filled one disk of its target

## Found

By an independent tester, a model. A replica of 100 MiB was copied to a server with four disks of 64 MiB. One became
full, and `drain --wait` did not return.

## Cause

The planner compared the replica with the sum of the disks.

## Fix

The replica must also fit the free space of the target's emptiest disk.

## Cost

None.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `DrainStartsNoCopyThatFitsNoDisk`.
