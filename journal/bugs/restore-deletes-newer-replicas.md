# A restore deleted the newest replicas

## Found

By an independent tester, a model. Stripes had moved after the backup, by a drain or a repair. When the backup's servers
started first, the files read as zeros or as older bytes, and `fsck` passed.

## Cause

A replica outside the placement was kept only while its stripe lacked a full set. Empty and stale replicas counted as
one, so the true holders were told to delete theirs before they had reported a version.

## Fix

A data server whose disk is from before the restore first reports every replica (`inventory.proto`). Until then it gets
no update and is no source. Each reported replica joins the placement; a higher version becomes the stripe's, and the
other replicas must sync. Only the ordinary planner removes any, once a full set is in sync.

[deletion-evidence](../deletion-evidence.md) lists every place that lets a replica go.

## What failed

Keeping unplaced replicas for ever through ordinary updates was rejected on paper: a late server would get records, and
serve copies, before anyone had compared its history.

## Cost

The first start after a restore loads the index of every replica. Data servers of earlier releases are refused after a
restore until they are upgraded. A restored file keeps a record of about 100 bytes per restore, and 50 more per stripe
once it changes. Its empty stripes no longer cost anything.

## Test

`tests/cluster/test_restore.py`: `test_newest_replica_wins_over_stale_ones_that_start_first`,
`test_random_history_survives_restores`.
