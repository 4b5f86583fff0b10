# `touch` beside a mapped store replaced saved records with zeros

An independent tester, a model, found it. One machine appended and synced. On another, a process stored into the header through a mapping while a second called `futimens` or `fchmod`.
In about 1 of 75 files the records became zeros, and every call succeeded. The same tester got `EIO` in 9 of 10 files with only a local appender, and stores beside `stat` calls failed in 71% of the files.

## Cause

A thread that applies a size zeroes the cached page from the old or the new size on, after waiting for a running read of it. The mount recorded a SETATTR's zeroing only if it knew the old size exactly.
It also took a thread for finished after a second, or whenever it slept interruptibly, which includes the time before the reply. In the other direction, every `stat` and `open` counted as such a thread.

## Fix

See [size-changes-under-the-pin](../size-changes-under-the-pin.md). An unknown size counts as every size that the kernel may have, and a reply is pending until its end is proved.

Tests: `test_mapped_header.py`, `test_stores_beside_stat_calls_are_saved_or_reported`, which now needs 9 saved files of 12, `test_stores_beside_every_call_with_a_size_are_saved`, `UnknownSizeLeavesEveryLaterPageUnprotected`.

Still open: the first page read can give `EIO`; see [what remains](../size-changes-under-the-pin.md#what-remains). `test_stores_beside_stat_calls_are_saved_or_reported` then ends as an expected failure.
