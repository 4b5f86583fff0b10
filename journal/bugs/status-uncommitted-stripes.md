# Status ignored stripes before their first commit

## Found

By an independent tester, a model. One of two servers was killed while a new file had 64 MiB uncommitted, and
`degraded_stripe_count` was 0.

## Cause

The index counts only stripes with a version.

## Fix

Status and the metric add the other stripes of files with writers.

## Cost

Each status visits the files that have writers.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `StripeWithOnlyUncommittedWritesCountsAsDegraded`.
