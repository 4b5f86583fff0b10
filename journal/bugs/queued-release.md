# The end of a mount suspected finished files, and finished unfinished ones

Found by an independent tester, a model.

| Trigger | Result |
| --- | --- |
| A job syncs 200 files and exits with 0; then SIGTERM stops the mount | 185 or more of them could replace no other file until `accept-loss` |
| `umount -f` while a program has stores in a mapping | Its file, with zeros, replaced the good checkpoint |

## Cause

The daemon took its open handles for those of running programs after a signal, and for closed ones after the end of the connection. But RELEASE is
asynchronous, so it may still be queued at a signal. And an abort of the connection looks like an unmount.

## Fix

After a signal, the daemon reads the kernel's queue to its end and answers only the releases. That is exact: a process queues them before its parent can see its exit.
The record is made in the read hook, because libfuse discards what it reads after `fuse_session_exit`.

An ended connection has dropped its queue. A handle then counts as closed only if

- a `close` has followed its last write;
- if it may be mapped, that was the exit of its opener, which writes the mapping back first; and
- the superblock disappears within 2 s, so that no process has the file open. Its directory in `/sys/class/bdi` shows that.

| Rejected | Why |
| --- | --- |
| Ask `/proc` whether the opener still has the file | A child may have inherited it, and a program may already have died of the abort |
| Look for the mount in `mountinfo` | `umount -f -l` removes it there while files are open |
| `FUSE_ABORT_ERROR` | It reports only an abort through `/sys/fs/fuse` |

## Cost

The daemon exits 2 s later after a forced unmount of a busy mount. Finished files can still get an unreported loss if the kernel drops their RELEASE, which takes
an unmount within milliseconds of an exit, and then only if that unmount is forced and finds the mount busy, or if the file was mapped and its descriptor closed before the exit.
A [later fix](detached-mount-end.md) changes these rules.

Tests: `applications/test_mount_shutdown.py`.
