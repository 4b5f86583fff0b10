# Copies between data servers deadlocked on the limit of open logs

Seed 719 of `leasefs_simulate --erasure-coding` lowers that limit to 4. Commits waited for over 100 s, a drain never ended, and `status` reported stalled copies on most servers.

## Cause

A copy holds the store of its target, and those of the sources that have answered, while further sources load theirs. Once copies held every open log of two servers,
each waited for the other until the timeout of `OpenCopy`, and the next rounds did the same. The stall detector was right, and could only move the targets.

At the real limit of 2,048, copies alone cannot do that: a disk runs 36 jobs, and a server has 512 sessions. Nothing stated or enforced that relation.

## Fix

Each copy round and each session raises the limit of its disk by one for as long as it holds its store. So no load waits for a copy.

A source that refuses when no log is free was rejected: a rebuild needs several sources at once, so rounds could fail each other without end.
Raising the simulator's lowest limit would have hidden the other waits that it finds.

Test: `ManyCopiesTest.CopiesBetweenServersDoNotDeadlockOnOpenLogs`.
