# A failed asynchronous write, or a refused `open`, truncated the file

An independent tester, a model, found both.

## The kernel's rollback

If an aio or io_uring write past the cached size fails, `fuse_direct_IO` truncates the file to that size. The mount refused the request only
after a write that it had seen fail. With `EFAULT`, or a writer that was killed while its request was queued, another machine's saved data was
removed.

The request equals that of `ftruncate` in every bit: the kernel leaves out the times for both. So the mount reads the caller's system call.

| Caller | Handling |
| --- | --- |
| In `ftruncate` | Truncate. |
| In `io_submit` | Change nothing, and reply with the true size. |
| Hidden, but the size is not the kernel's, or the thread is no io_uring worker and has no aio context | Truncate. |
| Otherwise | An empty append finds the end of all clients' writes. If that is the requested size, both meanings agree. If not, `EINTR` and a barrier, after which a repeated `ftruncate` is unambiguous. |

The cost is one read of `/proc`, and in the last row a recall of the other writers. An `ftruncate` after a failed write no longer gives `EIO`.

## `O_RDONLY` with `O_TRUNC`

With these flags the kernel checks for a running program only after OPEN, which had already truncated. The mount now refuses first. A program's
RELEASE arrives after its exit, so it waits 2 s for that, as the metadata server does. An `exec` that starts during the OPEN is not covered.

Turning off `FUSE_ATOMIC_O_TRUNC` would leave the order to the kernel. But OPEN would no longer show the flag, and a netCDF program could not
replace an incomplete file.

## Tests

`test_failed_asynchronous_write_truncates_nothing` and `test_refused_open_does_not_truncate_a_running_program` in
`tests/applications/test_implicit_offsets.py`.
