# A lost overwrite read as the older bytes

The manual described it as a limit, and an independent tester, a model, showed it. Two mounts each overwrote half of a checkpoint, one lost its lease, and
the marked file read as half old and half new, without an error.

## Cause

Data servers looked only for holes in the lost ranges. Those ranges are merged beyond 128, and may hold later writes of others, so they cannot all fail.

## Fix

The report also lists up to 128 ranges that the lost transaction certainly wrote, with its lowest stamp. A data server treats an extent with a lower stamp there as a
hole. Such an extent had been overwritten; any other stays readable. `accept-loss` brings the older bytes back.

An evicted client goes on writing until it learns of the eviction, perhaps after the next job. So the server lowers the stamp to the time of the abort.

## Stores into a mapping (open)

Lost stores read as the older bytes too, on a marked file. Two attempts were undone. In both, the mount read the pages through a new handle after a failed write-back.
If their digests showed that the file had not changed, the differences were exactly the stores.

1. They got the stamp of their report. A process that had lost its lock on another file then made the next holder's commit unreadable: `test_store_into_a_mapping_is_not_saved`.
2. Only a handle with a revoked layout gave them a stamp, the time of its abort (d404234). A process that stored after losing its lock then made committed bytes unreadable, on which the next holder relies.
   CI found it: `test_stores_beside_a_failed_descriptor_fail_visibly[lock]` failed in half of its runs. The first of the file's handles reports, and they are ordered by address.
   A fixed order would only hide the bug, because a single handle shows it every time: `test_store_after_a_lost_lock_hides_no_committed_byte`.

The kernel sends no request for a store, so one before the abort and one after it produce the same write-back. No rule can hide the older bytes for the first and keep them for the second.

Expected to fail: `test_lost_store_does_not_read_as_the_older_bytes`, `test_lost_store_beside_another_commit_is_unreadable` and the first case of `test_lost_store_hides_no_other_byte`.

## Strided overwrites

A lost column of more than 128 rows read partly as the older bytes. A lost write can now have a stride and a row length, so a column is one entry.
It is not split at the gaps of the lost ranges, and ranks by the bytes that it covers. Cost: a mount keeps up to 128 patterns for each transaction. A data server of an
earlier release ignores the stride, and so also refuses older bytes between the rows, within the lost ranges.
Tests: `test_each_of_many_lost_overwrites_is_unreadable`, `test_lost_pattern_is_unreadable_until_it_is_rewritten`.

## What remains

A file keeps 128 lost writes, of all its clients. Of a transaction with more irregular or descending ranges, the longest 128 of its first 256 are listed. A reader of the whole file meets them; a reader of other rows can get older bytes.
After 32 writes, contiguous ones share a stamp, and so do not hide a commit from between them. A hole between merged ranges gives `EIO`.
`applications/test_lost_range_precision.py` has an expected failure for each of the three.

Cost: none for complete files. Tests: `test_lost_overwrite_does_not_read_as_the_older_bytes`, `IncompleteFileScenario.LostWriteHidesOnlyOlderBytes`.
