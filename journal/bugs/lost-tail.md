# A file with a lost tail was copied without an error

Found by an independent tester, a model. `shutil.move` got the rename's `EIO`, copied the first half of a marked checkpoint over the good one, and
exited with 0. So did `cp`, and `mv` to another file system.

## Cause

A read exactly at the end of the file returned 0, also if lost ranges lay beyond it.

## Fix

From the size on, every byte before the end of the last lost range counts as lost. That alone was not enough, twice:

- The kernel cuts `copy_file_range` at the size and answers the next call itself. So the request that reaches the end fails.
- `shutil.move` empties the target before its first read, so the error came too late for the good checkpoint. The mount remembers a thread's refused
  rename, and refuses its `O_TRUNC` of the target while it has the source open.

Refusing the open of the source would have hidden committed bytes. Refusing each `O_TRUNC` of a process that reads an incomplete file would
have stopped a restart that opens its log.

## What remains

`tar` and `rsync` read exactly `st_size` bytes, all of which are committed. A larger size would make lost writes visible, which P4 forbids. An error
from `close` would reach only `tar`, and also every program that reads the committed bytes on purpose.

Cost: `cp` saves nothing from the last 64 MiB of such a file; `cat` and `dd` do. Test: `test_lost_tail_is_an_error_and_not_the_end_of_the_file`.
