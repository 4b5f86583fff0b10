# The end of a detached mount misjudged two kinds of file

Found by an independent tester, a model. An ended connection drops its queued releases, so the daemon [infers](bug-queued-release.md) which files are finished.

## A finished file was refused

`umount -l` while a program has a file mapped. It then syncs, closes and unmaps the file without an error. The complete file replaced no other until `accept-loss`;
commit 8280f62 allowed that rename.

The last reference ended the connection before the daemon had read its RELEASE. A mapping outlives `close`, so the daemon could not rule out unsaved stores.

The daemon now holds a reference to the superblock while it has a writable handle, so only an abort can drop the RELEASE of one. No rule was relaxed. The reference is a descriptor
from `fspick`, which does not make the mount busy. If the mount is already detached, it is one of the opener's working directory.

| Rejected | Why |
| --- | --- |
| An `O_PATH` descriptor of the mount point | `job; umount` would get `EBUSY` until the RELEASE is served |
| Trust a mapping whose file was synced and closed | Stores can follow, and their program can die of `umount -f -l` |

Cost: five system calls for a writable open while the mount has no other. After `mount --move`, the mount can stay busy until the last RELEASE is served.

Still open: `fspick` needs `CAP_SYS_ADMIN`, so a user's own mount refuses the rename as before. So does a mount whose first writer opens after `umount -l`, through a directory descriptor.
Expected to fail: `test_mapped_file_of_a_detached_unprivileged_mount_replaces_another`.

Tests: `test_mapped_file_that_is_closed_after_a_lazy_unmount_replaces_another`, `test_mapped_file_that_is_opened_after_a_lazy_unmount_replaces_another`.

## An unfinished file was accepted

`umount -f -l` during `{ first; second; } > new`. The second command fails, and the shell exits within 2 s. The first half of the file could replace a good one.

A `close` had followed the last write, and the superblock disappeared, as after a finished job.

A handle without a RELEASE now counts as closed only under two more conditions:

- If it holds the superblock, the end was an abort. Its latest `close` must then be the exit of its opener.
- A writable handle of its opener had a FLUSH or RELEASE in the last 2 s of the connection. An older RELEASE would have been read. This covers a child that has outlived the opener,
  and a mount without `CAP_SYS_ADMIN`.

| Rejected | Why |
| --- | --- |
| The first condition without the superblock | A user's mount would refuse the last file of each job that finishes after `fusermount3 -uz` |
| Trust no `close` after an abort | `job; umount -f` would refuse hundreds of finished files |
| Search `/proc` for other descriptors at each `close` | Its time grows with the descriptors of the whole machine |

Cost: a file that a running program closes milliseconds before `umount -f` can get an unreported loss. So can one whose RELEASE is dropped while the daemon stalls for 2 s.

Still open, if the abort comes within 2 s of that close: a child whose opener has exited, and any script on a mount without `CAP_SYS_ADMIN`.

Tests: `test_script_that_dies_of_a_detaching_unmount_replaces_no_file`, `test_child_that_dies_of_a_detaching_unmount_replaces_no_file` and
`test_script_that_dies_with_an_unprivileged_mount_replaces_no_file`. The last two are expected to fail with `idle_seconds` 0.
