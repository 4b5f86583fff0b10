# Small writes without a FUSE request

## Problem

A FUSE daemon that does nothing takes rows of 4 kB at 0.89 GB/s on 8 cores, and at 0.08 if they extend the file, because the kernel then locks the inode.
A link needs 6. Two earlier attempts were removed: [a preloaded client](preload-delegations.md) was unsafe, and [a ring](write-ring.md) gained
little while every call waited for a round trip. Since then, stamp leases have removed that wait and [staging buffers](staging-buffers.md) have supplied the coherence.

## Design

The library is a caller of the same staging buffers that the mount's threads fill. What is new is how a buffer reaches another process, and how a call knows that it may use one.

**Each call asks the kernel what its descriptor is.** It makes four system calls, none of which reaches the mount:

| Call | Shows | ns, on a loaded virtual machine |
| --- | --- | --- |
| `statx` with `AT_STATX_DONT_SYNC` | The mount, the inode, the cached size, set-user-ID bits | 560 |
| `F_GETFL` | The access mode and `O_APPEND`, which another process can set | 270 |
| `getrlimit` | `RLIMIT_FSIZE` | 250 |
| `MADV_POPULATE_READ` | Whether the buffer would give `EFAULT` | 875 for 4 kB, 2,100 for 47 kB |

So the library replaces no `open`, `close`, `dup`, `fcntl` or `fork`, and it does not matter that it cannot see `fclose`, `close_range` or a raw system call. The kernel sends FLUSH for each of those,
which ends the description's regions. Its table of regions has `MADV_WIPEONFORK`, and it holds no descriptor between calls.

**One rule in the mount: whatever would have to act on a write ends the region.** FLUSH, FSYNC, a page read and some opens drain it and detach it for good. Its process then asks again, and that request passes the checks of a WRITE.
Process death needs no mechanism, because it closes the descriptors.

**The kernel's cached size lacks staged extensions.** `stat`, `open` and `SEEK_END` already update it for other machines' writes. But a program that writes and then maps the file would get `SIGBUS`,
and its `copy_file_range` would copy nothing. The mount sees neither. So the library announces the calls that use that size, and a region may extend the file only while each opener on the machine has the library.

| Rejected | Why |
| --- | --- |
| Tracking descriptors by replacing `close` and `dup2` | The C library closes descriptors internally, and a missed close sends data to the wrong file |
| Relying on FLUSH alone | The number is free before FLUSH arrives, so another thread's new file can get it first |
| A duplicate of the descriptor, for `F_DUPFD_QUERY` | It delays the release, and its close drops the process's POSIX locks |
| A handler for `SIGSEGV` | Programs and MPI libraries install their own |
| One region for all files of a process | The mount would have to watch the process, and a second allocator would divide it. A region per descriptor and thread is equally private |
| Opening `/proc/PID/fd` of the daemon, or `pidfd_getfd` | A user may not trace a mount by root, and Yama forbids the reverse |
| A socket on which the mount listens | It needs a thread, and limits for its connections. The caller listens instead, during one ioctl |
| A datagram to the caller's socket | A process in the mount's network namespace could bind the name of a caller in another. A connection shows the peer's user |
| Punching the pages out of an ended region | A process can hold the memfd's inode lock without end |
| An exaggerated cached size, so that faults and copies reach the mount | Appends and the last page of a mapping depend on the exact one |

The first version forgot `FIONREAD`, `SEEK_END` locks and `statx`; the existing scenarios of sizes found that. It also ended extensions for good after each of these calls, and not only after `mmap`,
so a program that rewrote one file with `O_TRUNC` lost them from the second time on. And each read of a staged extension updated the size, with two metadata requests, which a test of request counts showed in one run of three.
Each region also had a new lane, so a descriptor that paused left one stream of the stamp lease behind each time, and learned its pattern again.

`write` takes its range with one `lseek(SEEK_CUR)`, which is atomic against other writers of the offset, after its record has got space. Only the opener's process stages such calls, so `(a; b) > log` never does.
