# Limits of a mount that FUSE imposes

These are now [deviations](../mapped-last-page.md#known-issues), with tests of the documented behaviour.

The manual described these, and independent testers, models, showed them. Each has a test in `tests/applications/test_known_issues.py` that is expected
to fail. The kernel's functions are those of Linux 6.12. [bug-kernel-caches-open.md](kernel-caches-open.md) has the cached size, cached pages and hidden flags.

## A process that relies on another one's lost lock

A leader holds a lock file, and a rank on another machine writes the data. The leader's mount loses its lease, the next job takes the lock and saves the
data, and the rank overwrites it. The rank has never touched the lock, so its requests equal those of an unrelated program, which must succeed. The same happens on a
local file system when the leader is killed.

Stopping every process with the same job id is no fix: many jobs have none, and it would fail the steps of an allocation that do not depend on the lock.
A writer that takes a shared lock on the lock file is [stopped](../lost-locks.md).

## Locks on directories and FIFOs

`fuse_dir_operations` has neither `flock` nor `lock`, and a FIFO uses the kernel's pipe operations. So the kernel grants the lock without a request, and
no reply can refuse it. The daemon could read `/proc/locks`, but only after the call has returned. It could also lock every directory that a program
opens, but then each `flock` would hang instead of failing, also where only one machine is meant.

## Calls above 256 pages

`fuse_direct_io` sends one request after the other, and none says whether the call goes on. A request that continues a read must return the
state from before a commit, and the same request as a new call must return the commit. So no mount can be right for io_uring or for a caller that it may not trace.

For a traced `read`, the mount could fetch the whole call at its first request. I did not build that: it needs up to 2 GiB for each caller, and replicas keep only
their latest version, so a large read would restart at each commit and time out beside a checkpoint. Failing a later part is no better, because the kernel turns
the error into a short count, which programs take for the end of the file.

For a write, the parts would need one stamp, older than a write that has returned between them, and the same ambiguity applies.

## Stores into a page that another machine has changed

A write-back has the whole page. Where the other machine has changed a byte and the page has its old value, the program has either left it alone or stored
that value, and the two need different results. Merging the differences, as [the first design](../fuse-mappings.md) did, silently mixed two records. So it stays an error
that marks the file. The kernel reports neither write faults nor `mmap`, so the mount cannot take a layout or a space grant at the store.

## `..` and `getcwd` after another machine's move

Both read the kernel's directory cache without a request. A notification can only drop the entry, after which `getcwd` gives `ENOENT`. A lookup of the new
path moves it, but each rename would have to wait for that on every mount that has the directory cached, and a stopped mount would still be wrong.

## `fallocate` reserves no space

Data servers append to logs, so each overwrite of the range needs new space, and no reservation of its length can keep the promise. With `EOPNOTSUPP`, glibc's
`posix_fallocate` writes a zero into each block instead. That reserves nothing either, and can replace another machine's concurrent write.
The later `write` fails with `ENOSPC`, and nothing that has returned is lost.

## Waits

`F_SETLKW` and `F_OFD_SETLKW` send the same request, and several threads share the owner of the latter, so a cycle need not be a deadlock. POSIX makes the
detection optional, and any signal ends the wait.

The waits for the inode lock and for a write-back are uninterruptible in the kernel, which sends no INTERRUPT for them. The mount could end them only by
failing the holder's call, which has no signal, or the write-back, whose stores the kernel would then drop. Both end at `operation_timeout`.
Expected failures: `test_signal_ends_a_wait_for_the_inode_lock` and `test_signal_ends_a_wait_for_a_write_back`.
