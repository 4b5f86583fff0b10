# A restore kept uncommitted data for ever

## Found

By an independent tester, a model. 257 MiB stayed in use for a file that had been truncated to 0 after a restore.

## Cause

The restore dropped the pending aborts, because an abort record would take a version of the lost history.

## Fix

If the inventory has found uncommitted batches, the file's first change also aborts every layout from before the
restore.

## What failed

After a second restore, the inventory took that abort record for one of the lost history, and set good replicas aside, as another
independent tester, a model, found.
Its last layout id, which no layout has, now marks a replica as one of the new history.

## Cost

None. The space stays in use until the file is changed or deleted.

## Test

`tests/cluster/test_restore.py`: `test_uncommitted_writes_are_errors_until_the_loss_is_accepted`,
`test_abort_of_the_lost_history_survives_a_second_restore`.
