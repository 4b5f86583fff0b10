# Write-back of shared mappings, and running programs

## Problem

The kernel writes back whole pages, through an arbitrary handle. The first design kept each clean page in a sparse
file in `TMPDIR` and wrote the bytes that differed from it. That gave wrong results without an error:

- A maps `AAAAAAAA`, B commits `BBBBBBBB`, A stores `AAAACCCC`: the file read `BBBBCCCC`.
- A store from before a lost lease replaced a later commit, even under another machine's lock.
- The kernel gave the error of a failed write-back to one `close`, and the descriptor that made the store got 0.
- Reading a writable mapping ended with `SIGBUS` when `TMPDIR` was full.

## Options

| Option | Verdict |
| --- | --- |
| Refuse `MAP_SHARED` | Breaks linkers, SQLite's WAL and Open MPI's shared file pointers. |
| An exclusive layout while pages are cached, and invalidation at its recall | The mount cannot tell a read fault from a write fault, so readers with `O_RDWR`, the default of `numpy.memmap`, would recall each other for every fault. The invalidation also waits for page locks whose reads wait for the layout. Not built. |
| Keep the copy, and fail if the file has changed | Right, but still needs `TMPDIR`. |
| A 64-bit digest of each page; write-back reads the file, checks the digest and writes the difference | Chosen. An unchanged file is its own baseline. |

Once another machine has changed a page, a byte that kept its old value may or may not have been stored, and no
comparison can tell. So that case fails, although disjoint stores were merged correctly before. Every `O_RDWR`
handle of the file gets the error, and the file is marked as incomplete, because `munmap` reports nothing.
Writing only the difference keeps a write that lands between the check and the commit.

Two changes of the same machine alter the file under a cached page, and must not fail:

| Change | Handling |
| --- | --- |
| `write`: the kernel invalidates before and after it, and a page can be read and dirtied in between | The page records the written range, which the check leaves out. |
| A truncate into a dirty page, which the kernel writes back afterwards | The digest is updated before the truncate. |

The price is a read for each write-back, and a B-tree entry of 24 bytes per page until the last close: the kernel
does not report evictions.

## Programs

A page cache cannot keep the old code of a running program, because pages are read on demand. Overwritten data is
reclaimed, so the servers cannot either. The metadata server therefore returns `ETXTBSY`, as a local file system does.
It compares only different clients: the kernel knows exactly when its own processes have closed the file, whereas
RELEASE arrives after `close` or the exit. For the same reason it waits 2 s before it refuses. After a lost lease,
the mount fails page reads of a changed program.

## A daemon that dies during its own write-back

A lock or unlock invalidates the file's pages by a write to `/dev/fuse`, which waits uninterruptibly for the write-back of each dirty
page. If the other threads died meanwhile, that thread kept the device open and the kernel never aborted the connection.

| Option | Verdict |
| --- | --- |
| Invalidate by opening the file from a thread without descriptors | Needs the permission to open it and a reachable mount point. [Added later](bugs/killed-mount-cannot-exit.md), for a watchdog that is killed too. |
| The watchdog aborts the connection in `/sys/fs/fuse/connections` | Containers lack that file system, and only root can mount it. |
| The watchdog answers all requests with `ENOTCONN` until the daemon has exited | Chosen. It needs no privilege. |

It must also answer the requests that the dead threads had read. Each thread reads its request's header straight into shared memory with
`readv`, so no kill falls between reading and recording. A robust mutex would report a kill, but not a crash: the kernel holds all threads
before the core dump, even a disabled one, until the blocked thread arrives. So the watchdog looks at the daemon's status once a second. After
SIGTERM nobody serves the write-back either, and the daemon asks the watchdog after 5 s.
