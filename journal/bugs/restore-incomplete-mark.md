# A restore dropped the mark of an incomplete file

## Found

By an independent tester, a model. A mount lost writes and marked the file after the backup. After the restore, the lost
bytes read as zeros.

## Cause

The mark exists only in the metadata, while the restore takes the later size from the replicas.

## Fix

Every such loss leaves an abort record on the replicas. If the inventory shows one from after the backup, the file gets
a lost transaction, and if it has holes, they are lost ranges.

Another tester, a model, took the backup between the abort and the mark, so that no replica was newer. The holes of a file whose
[report](unreported-loss.md) is outstanding in the backup are therefore lost ranges too.

## Cost

A sparse file whose writer was merely killed needs `accept-loss` too. A lost overwrite or a lost tail showed only as a
lost transaction, until [a later fix](restore-drops-mark-without-holes.md).

## Test

`tests/cluster/test_restore.py`: `test_holes_of_a_file_with_an_aborted_writer_are_errors`,
`test_holes_are_errors_if_the_backup_precedes_the_report_of_an_aborted_writer`.
