# Two replicas in one failure domain counted as two mirrors

## Found

By an independent tester, a model. A drain copied within a rack while the other rack's mirror died;
`degraded_stripe_count` was 0 and a commit succeeded. After a change of `failure_domain`, nothing moved.

## Cause

Status, commits and the planner's test for a regular stripe counted servers.

## Fix

`ReplicaIndex::count_mirrors` counts domains for all of them, and for `fsck`. The index counts the stripes with too few domains by
server, and repair visits those servers' files. Unwritten stripes are checked before a write if their ring is from
before the change.

## Cost

A change of domain starts copies at once, without the rate limit.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `TwoReplicasInOneFailureDomainAreOneMirror`,
`ChangedFailureDomainMovesIdleAndUnwrittenStripes`. `tests/cluster/test_operations.py`:
`test_fsck_reports_mirrors_in_one_failure_domain`.
