# The preload library: delegations that the mount recalls

The library has been removed; [write-ring.md](write-ring.md) says why.

## Problem

A preloaded process is a second client beside its mount. Every call that does not go through its
client (stdio, mmap, aio, sendfile, stat, locks, raw system calls, other processes that inherited
the descriptor) must still see its writes, and must commit them where the mount would.

## Options

1. **Intercept everything, and hand the descriptor back when a call is not covered.** I counted
   more than 70 functions (the open, fopen, stat, truncate, lock, time, aio, spawn and exec
   families), and the list is never complete: glibc's internal calls cannot be interposed, so
   `fclose(fdopen(fd))` leaves a table entry that sends the next file's writes to the wrong file.
   Not built.
2. **Send the data to the mount's client over shared memory.** One client per machine, and trivially
   coherent, but each call still needs two context switches, and the data does not go straight to
   the data servers. Not built.
3. **Intercept only reads and writes; let the mount call back.** Every other call reaches the mount
   anyway, whatever API the program used. The mount knows which processes hold a delegation, and asks
   them to commit, or for their size, before it answers. Chosen.

## Details that mattered

- **No descriptor table.** Each call asks the kernel for the inode (`statx` with
  `AT_STATX_DONT_SYNC`, which sends no FUSE request) and the flags, and the offset stays in the
  kernel. dup, fork and `F_SETFL` then need no code.
- **The protocol does half of the work.** Writes through FUSE and through the delegation are ordered
  by their stamps, and a read on a writable handle makes the other one commit. Only read-only
  handles, sizes, times, truncation, locks, fsync and close need a command.
- **One connection per command**, rather than one per delegation with sequence numbers: a size query
  never queues behind a commit, and a refused connection means that the process has exited.
- **Wrong guess: a killed process refuses connections.** The kernel releases its sockets only after
  the mount has answered its FLUSH, so both waited. The mount now checks `/proc` while it waits. As a
  side effect it can tell a crash from an exit, and fails the descriptor for those who share it.
- **A thread per command** cost 1.0 to 2.4 ms per `stat` on a busy machine, the wait for a first time
  slice. Keeping the threads brought it to 0.2 ms.
- **The only-writer status.** The mount returns its own layout before it delegates a file that has no
  other writer. A 4 KiB write then takes 2.7 us, against 14 us through FUSE and more than 200 us with
  the ordering wait.
- **A threshold of 4 MiB.** Shells, git and MPI's lock-test files never start a client.
  With 32 ranks and 4 files that left the first 512 MiB of a checkpoint on FUSE, so a process that has
  a client now needs only 256 KiB for each further file. That gain has not been timed.
- **Eight `fsync` calls reach the threshold too.** `bench history` never moved enough bytes, and so paid for the
  kernel's inode lock. It now makes 37, 32 and 37 records per second instead of 28, 33 and 27; the library made
  40 and 48 on that machine.
- **The library's own descriptors.** A shell's `exec 5>file` would have redirected a data server
  connection into the file. They are moved to 300 and above, and a `close` or `dup2` on one first
  stops the client.
- **Protobuf aborts on a second registration of the same messages**, which happens when `leasefs`
  itself runs preloaded. Debian's static libprotobuf is not position-independent, so the link
  replaces the registration instead.
- **The accept thread polls first.** A thread blocked in `accept4` has already reserved the lowest
  free descriptor, and `dup2` onto it fails with EBUSY.
- **fsx passed without using the library.** It calls `preadv2` and `pwritev2`, which were not
  intercepted, and falling back to FUSE is silent. The client count in `leasefs status` shows whether
  a run really bypasses the mount.

## Throughput against FUSE and the library

Preload was no faster than FUSE, and I looked for a cost of its own. It has little: on an overloaded
machine the library is no faster than FUSE either. 8 data servers on tmpfs, 32 writers, 16 cores, load
average about 80, three alternating runs:

| | Library | Preload | FUSE |
| --- | --- | --- | --- |
| Strided write, 1 GiB, MiB/s | 648, 683, 981 | 692, 739, 745 | 979, 1,026, 1,396 |
| CPU of clients and mounts, write and read, s | 7.6, 7.6, 8.6 | 9.0, 9.8, 10.4 | 7.7, 9.2, 8.6 |
| Segmented write, 2 GiB, MiB/s | not run | 872, 1,098, 1,015 | 1,008, 1,107, 1,187 |
| CPU of clients and mounts per GiB, s | not run | 2.8, 2.8, 2.6 | 3.6, 2.2, 2.4 |

A mount fills larger batches, and reuses its buffers and connections. Each short-lived process touches
its buffers for the first time: with `write_buffer = "24MiB"` the processes took 3.8, 4.1 and 3.1 s for
the segmented write instead of 4.9, 5.0 and 4.5 s, at the same rate.

| Change | Gain by itself |
| --- | --- |
| The ordering wait on the caller's thread, not the timer thread | Grid, 512 MiB: 8.4, 7.9 and 6.4 s of CPU instead of 13.8, 10.7 and 11.4 s |
| A shared file is opened in the background, while writes continue through FUSE | Not timed, and removed again; see below. |
| A recall answers before it closes a committed handle | One journal write less in `close`. Not timed. |

A long history showed why the background open was wrong. A descriptor's first write was in the mount's
transaction and its later ones in the process's. A read committed only the latter, and other clients saw
them for 70 ms without the first. The mount now commits before it grants a delegation, and the program
waits for the open, so that no write falls between the two.

## One transaction for each open file description

That commit covered only the change from the mount to the process. The mount still accepted writes on a
handle that it had delegated, so a description had two open transactions. After `write("ab")`,
`dprintf("c")` and a kill, the file held only the `c`. A delegation also served all of the process's
descriptors of an inode, although the mount had committed, and would fail, only the one that asked for it.
`test_crash_loses_only_a_suffix_of_mixed_writes` failed in five of its eight cases.

| Option | Verdict |
| --- | --- |
| Intercept stdio | Leaves raw system calls, aio, `copy_file_range` and forked children. |
| Forward the mount's writes to the process | The writes of another process would be lost with this one. |
| One commit record for two clients' transactions | Every recall and every read that forces a commit would need both clients. |
| A second writer of a handle recalls its delegation first; a writable delegation serves one descriptor number | Chosen. A crash loses a suffix of the writes, as after any recall. |

The number identifies the description, because each `close` recalls the process's delegations of that inode.
A change of writer costs up to two commits, an open and a close, so after three of them the handle stays on
FUSE. The price is paid by workers that write through one inherited descriptor: they no longer bypass FUSE.

A write that waits for a recall makes two deadlocks possible, both found by reading:

- `write` holds the kernel's lock of the offset while it waits, and another thread called `lseek` under the
  lock that the recall needs. The seek now precedes that lock.
- A signal handler that writes to the descriptor would wait for the transfer that it interrupted, as its
  `fsync` or `close` already did. The library now blocks signals, for two system calls per transfer.

Blocking also delayed SIGTERM, by up to `operation_timeout`. Leaving signals without a handler unblocked needs
a `sigaction` call per signal and transfer, and intercepting `sigaction` misses `signal` and raw system calls. A
thread now checks the pending signals every 100 ms and accepts those that have no handler.

`ftruncate` and unlocking reported success after a delegation had lost writes. They now fail.

## Stopped processes

A read waited 150 s for a stopped process to commit, and so did the next read. Answering at once would
miss writes that had returned. After one lease without a renewal those writes are lost anyway, so that
is the shortest correct wait, and the one that other machines have.

The mount keeps the connection of the oldest command that the process has not read (`SIOCOUTQ`). That
measures the stall across requests, also under a cgroup freezer, which `/proc` does not show as stopped.
A timeout no longer fails the process's descriptor, unless the command was a recall, whose reply is the
only report of a loss. The size query used to give up after a second on a process that was merely short
of CPU, and `stat` then reported too small a size; it now does so only for a stopped one.

Not built: a shared page with the size and a dirty flag, which would spare the wait for a stopped
process that has nothing to commit.

## Locked files stay on FUSE

A history under faults showed a preloaded process that wrote successfully after its mount had lost the lock. The lock
belonged to the mount's lease, and the delegation to the process's, which reopened the file by itself. A test then
overwrote the next holder's saved bytes, also with version 0.1.0.

Recalling the delegation when the mount notices the loss is too late if the mount is the paused party. Moving locks
into the process would need their whole semantics there: inheritance, release at any close, and waits. So the first
lock recalls the file's delegations and refuses new ones. Programs that lock get the speed of FUSE.
