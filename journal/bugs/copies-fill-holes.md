# `get` and `put` filled the holes of a file that had been overwritten

An independent tester, a model, overwrote the first MiB of a sparse 64 MiB file 65 times. `get`, and `put` from a mount, then wrote all 64 MiB.

## Cause

Both looked for holes only if `hole_bytes` or `st_blocks` showed some. Overwrites reduce that estimate.

## Fix

Both always ask for the holes. `put` seeks from offset 1, because a mount answers from the estimate at offset 0; it may therefore store the first block of a file that starts with a hole.
A `get` to a file costs one more round trip, with a request for each stripe that has data.

Test: `test_get_and_put_keep_holes_after_overwrites`.
