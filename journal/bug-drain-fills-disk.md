# A drain filled one disk of its target

## Found

By an independent tester, a model. A replica of 100 MiB was copied to a server with four disks of 64 MiB. One became
full, and `drain --wait` did not return.

## Cause

The planner compared the replica with the sum of the disks.

## Fix

A data server reports the largest replica that it can take, and the planner respects that.

## Cost

None.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `DrainStartsNoCopyThatFitsNoDisk`.
