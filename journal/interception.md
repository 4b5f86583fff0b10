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

`write` first took its range with one `lseek(SEEK_CUR)`, after its record had got space. That [was not exact](bugs/staged-write-at-file-offset.md), so only positional writes are staged.

## Results

One mount and its ranks on 8 cores of an idle AMD EPYC machine with 32; 8 data servers on tmpfs on the other cores; loopback, two mirrors, default settings. Files of 3 GiB, or 0.75 without the library, whose first nine tenths were verified.
GB/s from the first call to the last close, in three runs that alternated the variants:

| Ranks, file | 1 MiB calls | 47,008 B | With the library | Rows of 3,992 B | With the library |
| --- | --- | --- | --- | --- | --- |
| 32, size set | 4.08, 4.81, 4.76 | 2.79, 2.82, 2.90 | 4.06, 4.34, 4.03 | 0.78, 0.77, 1.01 | 2.91, 2.96, 3.12 |
| 32, extended | 3.13, 3.12, 3.33 | 1.15, 1.17, 1.27 | 3.99, 3.97, 4.04 | 0.21, 0.20, 0.23 | 2.79, 2.87, 2.89 |
| 128, size set | 2.29, 2.81, 4.07 | 2.14, 2.29, 2.28 | 2.95, 2.88, 3.07 | 0.67, 0.68, 0.73 | 2.06, 2.17, 2.18 |
| 128, extended | 2.47, 2.86, 2.83 | 1.51, 1.54, 1.63 | 2.93, 3.02, 3.03 | 0.31, 0.30, 0.32 | 2.21, 2.11, 2.08 |
| 32 on two mounts behind 200 us, size set | 0.99, 0.93, 0.96 | | 0.92, 0.93, 1.01 | | 0.95, 1.03, 1.05 |
| The same, extended | 1.01, 1.08, 1.07 | | 0.89, 1.02, 1.02 | | 0.86, 1.02, 1.00 |

The target was 70% of 1 MiB calls. Records of 47 kB meet it in every run, and so do rows that extend the file. **Rows in a file with its size set miss it:** 62 to 71% with 32 ranks, and 54 to 90% with 128.
With 32 ranks the daemon needs 1.1 CPU-s per GB for any call size, and the callers 1.0 for rows against 0.15 for 1 MiB calls. The four checks are about half of that, and `MADV_POPULATE_READ` is the largest.
With 128 ranks the rings have 256 KiB, and daemon and callers need 1.5 and 1.2. Behind 200 us every size gets the same rate, so the relay is probably the limit and those rows show little.

The MPI example, with 8 ranks, 537 MB and Open MPI 4.1 with the packaged hints:

| GB/s | Collective | Independent | Independent, with the library |
| --- | --- | --- | --- |
| ROMIO, MPI-IO | 0.85, 0.85, 0.95 | 0.58, 0.64, 0.70 | 1.70, 1.83, 1.90 |
| ROMIO, PnetCDF | 0.96, 0.78, 0.83 | 0.14, 0.12, 0.15 | 1.57, 1.59, 1.67 |
| ROMIO, HDF5 | 0.33, 0.31, 0.37 | 0.28, 0.30, 0.33 | 0.40, 0.41, 0.46 |
| `ompio`, MPI-IO | 0.89, 0.83, 0.97 | 0.54, 0.59, 0.61 | 1.40, 1.40, 1.46 |
| `ompio`, PnetCDF | 0.95, 0.88, 1.06 | 0.15, 0.13, 0.15 | 1.14, 1.19, 1.37 |
| `ompio`, HDF5 | 0.41, 0.38, 0.41 | 0.28, 0.31, 0.28 | 0.41, 0.45, 0.41 |

`leasefs bench checkpoint --clients 128 --clients-per-process 1 --size 1G --mount` on the same cores, where a rank writes only 2 MiB to each of four files, in MiB/s:

| Pattern | Without the library | With it |
| --- | --- | --- |
| Segmented, which it does not stage | 1,073, 1,684, 1,894 | 1,340, 2,070, 1,844 |
| Strided | 1,485, 1,524, 1,447 | **1,138, 1,282, 1,298** |
| Grid | 565, 630, 576 | 1,095, 1,338, 1,141 |

**The library slows that strided job by 10 to 23%.** The budget of 64 MiB is not the cause, since 95% of its 22,852 writes are staged. But they take about 10,500 ioctls and 600 new regions:
a ring of 256 KiB asks for a drain after every third record, so the library saves only half of the requests and adds the setup.

Not tried: reusing a process's region for its next file, a drain request that does not block its caller, none at all for small rings, and a cheaper test of the buffer.

## Tests

About 480 application tests, over half of them, and all 13 histories ran once with the library in every process. Three failed:

- The test of request counts above.
- A program with GCC's AddressSanitizer, which refuses any preloaded library.
- The history of general outages, at a load average of 137, with one `EIO` and no violation. A mount got no reply from the metadata server for 10 s after the network had returned, and its lease ended. The cause of that delay was not found.

Removing the checks of flags, limits or buffers, or the update of the size, fails the scenarios. Removing the ordering wait fails the history of regular writes.
A [review](reviews/interception.md) found a wrong file offset after an append. The test of overwritten regions first let both processes write the same records, and so once in 568 runs took the faulty one's own zeros for a loss.
