# What the kernel decides without the mount

These are now [deviations](../mapped-last-page.md#known-issues), with tests of the documented behaviour.

These were documented limits. Each has a test that is expected to fail.

## The size and the pages between two calls

`copy_file_range`, aio and page faults end at the cached size, and a mapping shows cached pages, without any request
(`test_copy_sees_a_commit_without_another_call`, `test_mapping_sees_a_commit_without_another_call`). [bug-kernel-size.md](kernel-size.md) makes
the calls that do reach the mount reliable. For the rest, every commit would have to wait until each mount with the file open has updated its kernel.
That is a callback to 4,000 mounts for each of 4,000 commits. It would still be wrong for a daemon that is stopped or cut off: the commit must go
on after its lease, and the kernel's size and pages have no expiry.

## Appends with hidden flags

An append through io_uring, or by a caller that the mount may not trace, sends the same request as a positional write at the cached size
(`test_hidden_append_skips_a_hole`). I looked for a difference, or a reply that makes the kernel choose the offset again, in 6.1, 6.12 and the
development tree.

| Idea | Verdict |
| --- | --- |
| The request's flags | `fuse_write_flags` adds only `O_DSYNC` and `O_SYNC` to those of the descriptor. |
| The mode of the inode lock | Exclusive for both, because both pass the cached size. |
| A short count or `EAGAIN` | An io_uring worker does not repeat the write; other callers see the result. |
| `ERESTARTSYS` | The kernel rejects such a reply. |
| Refuse a hole too, or the overwrite of an untraced MPI rank | The first write of a rank to a shared file would fail, and Open MPI would lose it silently. |

The submission queue of io_uring usually still has the entry, but its slot may have been reused, so it cannot make a request an append. It can make
the mount refuse one: before it fills a hole, the mount now reads the caller's queues, or all control blocks of a long `io_submit`, and replies `EINTR` if
one has an append to the file. That costs a read of `/proc/TID/maps` for a hidden write into a hole at the cached size. It needs the right to trace the
caller, and for io_uring a kernel that maps the queue with `vm_insert_pages`, as 6.12 does. The same test shows it, and only its case of an unidentified caller still fails.
