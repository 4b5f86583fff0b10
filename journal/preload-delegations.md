# The preload library: delegations that the mount recalls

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
- **A threshold of 4 MiB.** Shells, git and MPI's lock-test files never start a client.
- **The library's own descriptors.** A shell's `exec 5>file` would have redirected a data server
  connection into the file. They are moved to 300 and above, and a `close` or `dup2` on one first
  stops the client.
- **Protobuf aborts on a second registration of the same messages**, which happens when `leasefs`
  itself runs preloaded. Debian's static libprotobuf is not position-independent, so the link
  replaces the registration instead.
- **The accept thread polls first.** A thread blocked in `accept4` has already reserved the lowest
  free descriptor, and `dup2` onto it fails with EBUSY.
