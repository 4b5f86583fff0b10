# The error of a write-back reached the wrong descriptors

A model found it while fixing [a lock that outlived a failed `close`](munmap-ends-later-lock.md).

The mount passed the error of a write-back to the kernel, which reports it twice:

- to the next `close`, `read` or `write` of any descriptor. `fuse_flush` then sends no FLUSH, so that `close` neither committed nor released its locks;
- to the `fsync` of a descriptor that is opened later, even if a `close` has reported it and the file has been rewritten.

The mount now replies success, and reports the error itself. Each descriptor that was open gets it once from `fsync`, and those that may have made the stores
keep failing, also in `close`. If no call has reported it, as after `close` and `munmap`, the `fsync` of a later descriptor does. Beyond 65,536 files
with unreported errors, the kernel gets them as before.

`sync_file_range` and `syncfs` send no request, so they no longer report it. Neither promises that the stores are saved.

The tests are in `tests/applications/test_write_back_errors.py`.
