# A restore kept uncommitted data for ever

## Found

By an independent tester, a model. 257 MiB stayed in use for a file that had been truncated to 0 after a restore.

## Cause

The restore dropped the pending aborts, because an abort record would take a version of the lost history.

## Fix

If the inventory has found uncommitted batches, the file's first change also aborts every layout from before the
restore.

## Cost

None. The space stays in use until the file is changed or deleted.

## Test

`tests/cluster/test_restore.py`: `test_uncommitted_writes_are_errors_until_the_loss_is_accepted`.
