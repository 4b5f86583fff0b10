# The end of a detached mount misjudges two kinds of file (open)

Found by an independent tester, a model. An ended connection drops its queued releases, so the daemon [infers](bug-queued-release.md) which files are finished.

| Trigger | Result | Cause |
| --- | --- | --- |
| `umount -f -l` during `{ first; second; } > new`. The second command fails, and the shell exits within 2 s | The first half of the file can replace a good one, as in the last release | A `close` has followed the last write, and the superblock disappears, as after a finished job |
| `umount -l` while a program has a file mapped. It then syncs, unmaps and closes the file without an error | The complete file replaces no other until `accept-loss`. The last release allowed that rename | The last reference ends the connection before the daemon reads its RELEASE. A mapping outlives `close`, so the daemon cannot rule out unsaved stores |

In both cases the daemon sees the same requests, and the same end of the connection, as in a case that needs the opposite result: a finished job before an unmount,
and a program with unsaved stores that dies of `umount -f -l`. Relaxing either rule would bring back a bug of the other kind. No fix was tried, for lack of time.
Stopping the mount with SIGTERM avoids both.

Tests, marked as expected failures: `test_script_that_dies_of_a_detaching_unmount_replaces_no_file` and `test_mapped_file_that_is_closed_after_a_lazy_unmount_replaces_another`.
