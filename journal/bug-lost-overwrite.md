# A lost overwrite read as the older bytes

The manual described it as a limit, and an independent tester, a model, showed it. Two mounts each overwrote half of a checkpoint, one lost its lease, and
the marked file read as half old and half new, without an error.

## Cause

Data servers looked only for holes in the lost ranges. Those ranges are merged beyond 128, and may hold later writes of others, so they cannot all fail.

## Fix

The report also lists up to 128 ranges that the lost transaction certainly wrote, with its lowest stamp. A data server treats an extent with a lower stamp there as a
hole. Such an extent had been overwritten; any other stays readable. `accept-loss` brings the older bytes back.

An evicted client goes on writing until it learns of the eviction, perhaps after the next job. So the server lowers the stamp to the time of the abort.

## What remains

Of a transaction with more ranges, the longest 128 of its first 256 are listed. A reader of the whole file meets them; a reader of other rows can get older bytes.
So can a reader of lost stores into a mapping, whose time is unknown: they often lose against another machine's commit, which must stay readable.

Cost: none for complete files. Tests: `test_lost_overwrite_does_not_read_as_the_older_bytes`, `IncompleteFileScenario.LostWriteHidesOnlyOlderBytes`.
