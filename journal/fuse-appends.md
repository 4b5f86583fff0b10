# Appends that the kernel splits

## Problem

The kernel splits a write after 256 pages, and a `writev` after 256 buffers however small. Each request
was one atomic append, so another machine could append in between. `check_appends_that_the_kernel_splits`
fails without the change. No request says that it is the last of its call.

## Options

| Option | Verdict |
| --- | --- |
| Collect the requests and append them together | A call whose last request is full would return before its bytes are ordered or readable. |
| Keep the exclusive layout for a fixed time after each full request | Right only if the caller is scheduled in time, and a continuous appender never gives it up. |
| Return a short count after an interleaving | Programs retry the rest, which interleaves just the same. |
| Read the length from `/proc/TID/syscall` | Needs the right to attach a debugger, which Yama denies by default. |
| Take the kernel's inode lock, which the call holds | The daemon would have to open the file through its own mount. |
| Keep the layout until `/proc/TID/io` changes | Chosen. `syscw` increases exactly when the call returns. |

A recall polls the counter. The next call of the same appender has another value, so it queues behind
the recall, and appenders alternate. The wait ends after half a lease, because the metadata server
would otherwise revoke the layout and the writes would be lost.

My first version read the counter inside the client's runtime. `/proc/TID/io` takes the lock that `exec`
holds while it closes descriptors, and such a close waits for the mount, so that could deadlock. A
thread now does the polling, and starts only if a recall asks.

It costs one read of `/proc` for each request of 256 bytes or more.

## A call that outlasts the wait

After half a lease the layout was returned, another machine appended, and the rest of the call followed
with a full count. `test_append_that_outlasts_half_a_lease_stays_contiguous` reproduces it with a `writev`
whose second buffer is mapped from a paused mount.

| Option | Verdict |
| --- | --- |
| Extend the recall's deadline | A caller that is stuck in a page fault would block the file for the whole cluster. |
| Reserve the rest of the range | No request carries the call's length, and a call that fails would leave a gap. |
| Abort the transaction | Loses the handle's earlier records, and a read may have committed the first part. |
| Write a later request only where the previous one ended, and otherwise reply with 0 bytes | Chosen. The kernel ends the call with a short count. |

The check does not depend on why the layout was lost, and the call completes if nobody changed the size.
A program that retries the rest makes a second append, as on a full disk, so the wait remains the defence
and the short count is the report of its failure.

Without `/proc/TID/io` nothing can be checked: a later request and the first one of the next call have the
same handle, owner, flags and offset. Refusing both would fail every second append of `dd bs=1M`.

A review found that the check could refuse a new call: before Linux 6.9, FUSE does not count `write_bytes`, so
two aio appends look like one call, and the second returned 0 after another machine's append. That is far more
likely than a call that outlasts half a lease, so those kernels go without the check.

## Callers without a counter

The two gaps above needed a reply that is harmless for a new call and ends a continued one. `EINTR` is that
reply: the kernel returns the earlier bytes' count if there are any, and a new call may be repeated. So a
request is now refused whenever it directly follows a *full* one (at least 1,020 KiB) of the same thread id and
the end of the file has moved. A recall waits 200 ms after each full request, so that this stays rare. The tests
put the mount into its own PID namespace. The path for kernels before 6.9 is the same code, but has not run on one.

| For a `writev` that is split earlier | Verdict |
| --- | --- |
| Apply the rule from 256 bytes | Ordinary log lines from two machines would get `EINTR`, which stdio does not retry. |
| Raise the kernel's cached size, so that a new call starts at another offset | The descriptor's offset would be wrong, and any `stat` resets the size. |

That case remains a known defect.

## A barrier in place of the counter

The option that I had rejected first closes that gap: the daemon takes the inode lock through its own mount (see
[fuse-kernel-size.md](fuse-kernel-size.md#restoring-the-size)). When that request arrives, the call has ended, for any
caller and kernel. Until then, a request at the next offset counts as a continuation. A recall starts the barrier, so
ordinary log lines never meet a moved end and get no `EINTR`. The counters, the polling thread and the 200 ms guess are gone.

Every other request that holds the inode lock must end the call too. Otherwise a write through a second local handle
would wait for a recall whose barrier waits for that write.

## RWF_APPEND

`fuse_write_flags` sends the descriptor's flags, so this write looks like a `pwrite` at the kernel's cached size. With an
outdated size it overwrote another machine's record.

| Option | Verdict |
| --- | --- |
| Keep the size raised, so that every append is recognizable | Every cached size and append offset would be wrong. |
| Fail a write at the cached size if the file is longer | Rank 0 of a checkpoint does exactly that. |
| Read the flags from `/proc/TID/syscall` | Chosen, for writes at a size that the kernel may have cached. The only writer skips it. |

It needs the right to trace the caller, and does not show the flags of aio or io_uring. Native aio is synchronous here, so the mount
reads the control blocks of the caller's `io_submit`. An io_uring entry has been consumed by then, and its slot may be reused.

| For hidden flags, a write at the cached size | Verdict |
| --- | --- |
| Fails if the true size is larger | Every segmented checkpoint on a mount without root would fail. |
| Fails if it would overwrite data | Each such write would need a flush of all writers and a read, and two appends at the true end would still collide. |
| Fails if another client has appended | Two machines that both hide their flags never append. |

Those cases remained at first.

## Hidden flags

The second and third option together close the gap. A hidden write at the cached size becomes an append that requires this offset. Its
exclusive layout flushes the other writers and keeps two appends at the true end apart. If the file ends later, one read
decides between a hole and data. A refusal starts a barrier, so the repeated call is no longer ambiguous.

| Further option | Verdict |
| --- | --- |
| Reply `EAGAIN` after correcting the size, so that io_uring chooses the offset again | Its workers do not repeat a write (`io_rw_should_reissue`, `io_wq_submit_work`). |
| Trust a handle that has written past the cached size before | Fast on shared files, but a program that mixes both would still overwrite a record. |
| Refuse holes too | Rank 0 of every segmented checkpoint would get an error. |
| Treat MPI ranks like other callers that cannot be traced | Open MPI ignores a failed write, so a legal overwrite would be lost silently. They stay positional. |

The mount knows only a set of sizes that the kernel may have cached, and each outdated member now costs an error. The first open of a file
took all recently reported sizes, so an overwrite at offset 0 after create, write and close was refused. It now drops those that local
writes or the opener's own two replies have superseded.

Wrong assumption: that an io_uring worker shows `io_uring_enter` in `/proc/TID/syscall`. It inherits the registers of the thread that created it,
in whatever call. The mount now recognizes it by its zero program counter, and trusts only the system calls that write.

The only writer skips the look at its flags, which would cost it 9%. If a second writer appended during its split `RWF_APPEND` call, the next
request followed the other record. Holding the layout as for `O_APPEND` would make the second opener of every checkpoint wait for a
barrier. Such a request now counts as ambiguous if the call has enough buffers to have been split there.

That shortcut trusted a cached size and is gone; see [bug-append-at-cached-size.md](bugs/append-at-cached-size.md).
