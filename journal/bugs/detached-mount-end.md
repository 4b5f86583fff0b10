# The end of a detached mount misjudged two kinds of file

Found by an independent tester, a model. An ended connection drops its queued releases, so the daemon [infers](queued-release.md) which files are finished.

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

`fspick` needs `CAP_SYS_ADMIN`. Without it, the daemon holds the `O_PATH` descriptor after all, but only from a handle's first page read until its RELEASE or its opener's exit.
An unmount between the last `munmap` and that RELEASE now gets `EBUSY`, where it used to leave an unreported loss. Test: `test_mapped_file_of_a_detached_unprivileged_mount_replaces_another`.

The daemon has no path to a detached mount unless the caller's working directory is on it. So the rename is still refused if the first writer opens after `umount -l`, through a directory descriptor,
or, without the capability, first touches its mapping then.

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

Those conditions missed an abort within 2 s of the close: for a child whose opener had exited, and for any script on a mount without `CAP_SYS_ADMIN`.

So the daemon also keeps the processes that hold a descriptor of each writable handle, and suspects the handle while there is one. No search of the machine is needed: a process loses a descriptor
only with a FLUSH, and still has its children then. The daemon inspects that process, and if it has no descriptor left, its descendants and the other holders.

- It reads `fdinfo`, because following a link in `fd` may wait for the `exec` that has sent the FLUSH.
- After 64 processes and descriptors it presumes a holder, or a program with many files would take quadratic time. A detached mount without the capability has no such limit, because it always drops the last RELEASE.
- The first version never inspected a presumed holder again. A child that had called `exec` then made a finished file suspect: `test_close_among_many_descriptors_finishes_a_detached_unprivileged_mount`.

Cost: those reads of `/proc` in each `close` of a writable file. With the capability, the opener's own `close` calls need none.

The 2 s remain for a descriptor that was sent over a socket or registered with io_uring, for processes outside the daemon's PID namespace, and on a kernel without `CONFIG_PROC_CHILDREN`.
For that reason the inspection only adds suspicion, and a file that is closed milliseconds before `umount -f` is still refused
(`test_files_that_are_closed_just_before_a_forced_unmount_replace_others`, an expected failure). Its requests (WRITE, FLUSH, abort) and its state in `/proc` equal those of a program
that has sent the descriptor to a writer which then dies. Accepting the first would let the second's half-written file replace a good one, so that was not built.

`test_receiver_of_a_descriptor_that_dies_of_a_detaching_unmount_replaces_no_file` shows the remaining case with a socket, and is expected to fail without a delay before the unmount.
Counting each writer as a holder would not cover it, because the receiver need not have sent a request yet. Refusing every file without a RELEASE would refuse those of a finished job.

Tests: `test_script_that_dies_of_a_detaching_unmount_replaces_no_file`, `test_child_that_dies_of_a_detaching_unmount_replaces_no_file` and
`test_script_that_dies_with_an_unprivileged_mount_replaces_no_file`.

## An interrupted create was accepted

`umount -f` while a CREATE waited for the metadata server. The reply failed, so the daemon closed the handle normally, and the empty file could replace a good one.
A writable handle that the kernel never receives now stays open if the connection has ended, and ends with the lease. That also covers `O_TRUNC`.

Cost: an interrupted writable open of an intact file leaves an unreported loss too. Test: `test_create_that_a_forced_unmount_interrupts_replaces_no_file`.
