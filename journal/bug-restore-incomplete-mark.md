# A restore dropped the mark of an incomplete file

## Found

By an independent tester, a model. A mount lost writes and marked the file after the backup. After the restore, the lost
bytes read as zeros.

## Cause

The mark exists only in the metadata, while the restore takes the later size from the replicas.

## Fix

Every such loss leaves an abort record on the replicas. If the inventory shows one from after the backup, the file gets
a lost transaction, and if it has holes, they are lost ranges.

## Cost

A sparse file whose writer was merely killed needs `accept-loss` too. A lost overwrite or a lost tail shows only as a
lost transaction, which `fsck` lists.

## Test

`tests/cluster/test_restore.py`: `test_holes_of_a_file_with_an_aborted_writer_are_errors`.
