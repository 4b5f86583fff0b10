# A disk from before a restore overrode later commits

## Found

By an independent tester, a model. A disk was missing during a restore and came back after the file had been
overwritten. Both mirrors then returned the older bytes.

## Cause

Versions are used again after a restore. The old replica had the higher one, so the metadata server adopted it and the
mirror copied it.

## Fix

A disk that names an earlier restore makes its server report an inventory, also as one of several disks. Whether a
replica belongs to the new history follows from its own records: layout ids and epochs jump at a restore. Of two copies
on one server, the one in use is selected again afterwards.

## Cost

The server serves nothing during that inventory.

## Test

`tests/cluster/test_restore.py`: `test_disk_from_before_a_restore_overrides_no_later_commit`,
`test_late_second_disk_supplies_the_newest_replica`.
