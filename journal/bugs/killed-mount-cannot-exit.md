# A mount that was killed with its watchdog could not exit

A [history run](../history-checker.md#a-killed-mount-that-cannot-exit) showed it. A lock, an unlock or a copy wrote a notification to `/dev/fuse`, which waits
uninterruptibly for the write-back of the file's pages. That `write` holds a reference to the device, so the kernel never aborted the connection. Only the
watchdog could end it, and a kill by name or by control group hits both. The mount's callers hung until `umount -f`.

## Fix

An `open` without `FOPEN_KEEP_CACHE` invalidates the same pages. The daemon now opens the file by its private name, from a thread that has
no descriptor of the device. When the other threads have died, the kernel aborts the connection, and that ends the wait.

It still sends the notification if that `open` fails: after the mount point has moved, or for a file that the user of an `allow_other` mount may not
read. Only then does the exit need the watchdog.

| Option | Verdict |
| --- | --- |
| A cloned device for the notification | `fuse_dev_release` aborts only with the last clone. |
| A private `mmap`, which also invalidates | It waits under the lock of the daemon's address space. |
| The kernel's request timeout | It would also abort long waits for a lock. |

## Cost

A thread and two requests to the metadata server for each invalidation, only for files with cached pages. An exclusive lock and its unlock have two
invalidations, and a shared one three.

## Test

`test_daemon_exits_while_an_unlock_writes_back_a_mapping[kill_with_watchdog]`.
