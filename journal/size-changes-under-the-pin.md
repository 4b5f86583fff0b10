# Size changes of a mapped file

## Problem

The [pin](mapped-last-page.md) keeps other machines from extending a cached page. It did not cover the replies that change the kernel's size. Their thread zeroes the page from the old or the new size on,
at an unknown later time, and first waits for a running read of the page. The mount guessed from `/proc` and a timeout whether that had happened, and [was wrong in both directions](bugs/size-reply-zeroes-mapped-page.md).

## The rules

They apply to a file that is open with `O_RDWR`.

1. Only a thread whose end can be proved changes the size: a probe of the daemon, or a call that holds the inode lock. Any other lookup gets the size that the kernel has, or a notification makes the kernel discard its reply.
2. Once the file has cached pages, that size is fetched under the pin. A recall, a local write and a local resize wait for the probes. So no read returns bytes beyond a pending size.
3. A reply is pending until its thread has exited or is in another call, or until the next holder of the inode lock sends a request. A barrier provides one. A page read that overlaps a pending reply
   for a second leaves the page's tail unprotected, so its write-back gives an error.

## Options

| Option | Verdict |
| --- | --- |
| Treat every unknown thread as pending, and change nothing else | Safe, but every `stat` from a container would fail later stores. Not built. |
| Raise the size with `FUSE_NOTIFY_STORE`, which zeroes nothing | It needs a byte to store, waits for the page, and is not ordered with truncates. Not built. |
| Fail the page read, so that the fault is repeated | A read does not show whether its failure gives `SIGBUS`. Not built. |
| Pin the size for every file that is open with `O_RDWR` | MPI-IO opens files so, and each `stat` would recall the writers. Not built. |
| The rules above | Chosen |

## What failed

| Attempt | Failure | Change |
| --- | --- | --- |
| The probe's starter took the pin | Both runs beside `stat` failed: a probe from before the first page read had none. | The probe's LOOKUP takes it, and checks again after its fetch. |
| Only writes waited for probes | A page read's late probe met the read after a local `fallocate`. | Resizes wait too. |
| `link` with an unchanged size is harmless | It waits for the page all the same, because a new modification time drops the pages. | A wait for a page proves that the size has been applied. |
| I blamed pins that ended with a short-lived descriptor | 5 of 6 runs still failed after the pin preferred the mapping's handle. | A page read gave up raising the size beside any `fallocate`, which waited for that read. It now lets the call go on. |

## Cost

With cached pages, a `stat`, `open` or `chmod` that changes the kernel's size recalls the end of the file from other writers, as an access to the last page does. The permission check of an `open` makes the probe that its
OPEN made before, and both do if the size changes in between.

## What remains

- With an error: the first page read of an open file beside a probe whose reply has left, and a page read beside a local resize or extending write, if another machine has just extended the file.
  The first happened in 1 of 96 files, each mapped by three machines beside a loop of `stat` calls, at a load of 50 to 140 on 32 cores.
- A thread that got its size before the file was opened with `O_RDWR` is not tracked. It would have to stall between two adjacent statements of the kernel throughout that open, an `mmap`, a fault and an extension.
