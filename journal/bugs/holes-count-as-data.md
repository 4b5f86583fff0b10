# Holes counted as data in repairs and rebalances

## Found

By an independent tester, a model. A file of 1 TiB with 1 MiB of data was never repaired or drained on servers that were
half full, and `rebalance` emptied its servers.

## Cause

The size of a replica was estimated from the size of its file.

## Fix

The estimate leaves out the holes and the savings of compression that commits have recorded. These are lower bounds, so
if a replica fits no target, its servers are asked for its stored size.

## Cost

A commit that changes the allocation visits the file's stripes, as one that changes the size does. `rebalance` still
counts the holes of files from the first release, and of those that changed between a backup and its restore.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `SparseFileIsRepairedAndDoesNotCountAsLoad`,
`FileWithUnknownHolesIsRepairedByTheSizeOfItsSource`.
