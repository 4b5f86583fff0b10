# A lost overwrite read as the older bytes

The manual described it as a limit, and an independent tester, a model, showed it. Two mounts each overwrote half of a checkpoint, one lost its lease, and
the marked file read as half old and half new, without an error.

## Cause

Data servers looked only for holes in the lost ranges. Those ranges are merged beyond 128, and may hold later writes of others, so they cannot all fail.

## Fix

The report also lists up to 128 ranges that the lost transaction certainly wrote, with its lowest stamp. A data server treats an extent with a lower stamp there as a
hole. Such an extent had been overwritten; any other stays readable. `accept-loss` brings the older bytes back.

An evicted client goes on writing until it learns of the eviction, perhaps after the next job. So the server lowers the stamp to the time of the abort.

## Stores into a mapping

Lost stores read as the older bytes too, because a page that differs from the file may also lack another machine's commit. After a failed write-back, the mount now reads the pages through a new handle.
If their digests show that the file has not changed, the differences are exactly the stores. They get the time of their layout's abort.

A handle with a live layout first used the stamp of its report. That was undone: a process that had lost its lock on another file made the next holder's commit
unreadable, as `test_store_into_a_mapping_is_not_saved` showed.

Cost: one open and one read for each failed write-back. The older bytes stay readable unless the handle has lost a lock or writes with its layout, and also if one of the pages was changed by another machine or already has a lost byte.
Tests: `test_lost_store_does_not_read_as_the_older_bytes`, `test_lost_store_hides_no_other_byte`.

## What remains

Of a transaction with more ranges, the longest 128 of its first 256 are listed. A reader of the whole file meets them; a reader of other rows can get older bytes.
After 32 writes, contiguous ones share a stamp, and so do not hide a commit from between them. A hole between merged ranges gives `EIO`.
`applications/test_lost_range_precision.py` has an expected failure for each of the three.

Cost: none for complete files. Tests: `test_lost_overwrite_does_not_read_as_the_older_bytes`, `IncompleteFileScenario.LostWriteHidesOnlyOlderBytes`.
