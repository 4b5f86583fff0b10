# The FUSE mount

## Flags that libfuse 3.14 does not know

Debian 12's libfuse cannot request `FOPEN_PARALLEL_DIRECT_WRITES` or `FUSE_DIRECT_IO_ALLOW_MMAP`, and
its `do_init` drops `FUSE_PARALLEL_DIROPS` and `FUSE_HANDLE_KILLPRIV` even when they are wanted.
Speaking the kernel protocol directly would have replaced a library with 500 lines. Its custom
`writev` hook sees each reply, so 20 lines add the bits there.

## Shared mappings

See [fuse-mappings.md](fuse-mappings.md).

## flock and close

The kernel sends FLUSH synchronously for every `close`, and RELEASE asynchronously after the last.
Unlocking in FLUSH breaks `flock 9 9>file` in shells; unlocking in RELEASE lets another machine's
`LOCK_NB` fail just after `close` returned, which is what HDF5 does. Options were a fixed retry period
for every failed `LOCK_NB` (slow for each real conflict), scanning `/proc` for other descriptors
(unsound), or marking the lock at the server in FLUSH so that only conflicts with a marked lock wait.
I chose the mark. It costs one journal record per locked handle.

At first the mark was a reserved process id and the contender's mount did the waiting. That left out
`F_OFD_SETLK` locks, `F_GETLK` and library clients. Marking a record lock that way would have meant
setting each of its ranges again, from a copy in the mount that races with other threads. Now one
request flags all locks of an owner, and the metadata server does the waiting.

FUSE does not say whether a record lock belongs to a process or to a description, and flagging every
owner would slow each conflict with a process whose forked child has closed the descriptor. But the
process that set the lock must close at some point, and its FLUSH then carries another owner id than
the lock. That identifies the description's locks no later than the last close.

## Lock waits

I planned to run waits as coroutines. But invalidating mapped pages after a grant blocks on
write-back, which must not happen on the client's runtime. libfuse starts a thread whenever none is
idle, so a limit above any process count makes blocking handlers safe, and all handlers alike.

## Permissions and round trips

Without `default_permissions` the kernel opens FIFOs and sockets unchecked. With it, and no attribute
cache, each path component costs LOOKUP and GETATTR. Directories therefore cache attributes for a
second (the lookup refreshes them anyway), and a file's GETATTR reuses the lookup that the same
thread has just made. `stat` is one round trip per component, and a write is none.

## A name that is replaced during `open`

A history found `ESTALE` from `open`: other machines had renamed over the name between LOOKUP and OPEN,
in both of the kernel's attempts. An analysis job that opens `latest` would see the same.

| Option | Verdict |
| --- | --- |
| OPEN resolves the name again | The kernel's inode would then stand for two files |
| Every lookup keeps its file until FORGET | A journal record for each `stat`, and cached dentries would keep deleted checkpoints |
| The server delays every deletion | Costs the next checkpoint; see [space-reclamation.md](space-reclamation.md) |
| Only the lookups of a thread that has just received `ESTALE` keep their file | Chosen: ordinary calls send no further request |

At first the retrying threads were recorded under the runtime's lock, behind a flag. One `ESTALE` then made
every lookup and GETATTR of the mount take that lock for 15 s. The set now has a mutex of its own.

## Small files in one directory

Eight mounts created and removed a third to a half as many files per second as 32 library clients. A
journal append took about 3 ms. Under load a record waits for the append in progress and then for its own,
so the kernel's directory lock allows each mount one call per two appends: about 1,400 per second in all.
Eight library clients, which have that concurrency, removed 1,040 per second, and the mounts 730.

The rest was the metadata server's. Every reply waited for all earlier records, so the LOOKUP and GETATTR
that the kernel sends under the lock waited for other mounts' appends. The server now tracks which names
and inodes its pending records change, and answers other STATs at once. Tracking alone would not do: the
busy directory always has a pending modification time. Its durable attributes are therefore kept and
returned, which is linearizable because nothing has revealed the pending entries.

| Per second; 32 clients, 1,280 files, alternating runs | Before | After |
| --- | --- | --- |
| Created through FUSE | 742, 720, 661 | 1,149, 1,153, 1,314 |
| Read through FUSE | 1,932, 1,526, 1,701 | 3,316, 3,460, 3,174 |
| Removed through FUSE | 1,064, 597, 746 | 1,053, 1,111, 1,423 |
| Created through the library | 1,594, 1,875, 1,321 | 1,718, 1,778, 1,519 |
| Removed through the library | 2,620, 3,717, 2,647 | 3,044, 3,048, 2,520 |

The directory lock is now the bound. Replying before the record is durable would lift it, and break the
promise on names.

The library read small files more slowly than a mount, because its `close` waited for the layout's journal
record, whereas the kernel sends RELEASE asynchronously. A read-only handle now closes its layout in the
background: 4,828, 2,925 and 3,994 files per second instead of 2,214, 2,743 and 2,127.

## Not done

Opening `O_RDWR` with a read layout first would not help MPI's lock-test files: their cost is the
five journal records (create, lock, unlock, close and unlink), not the iomode. It would add
a round trip to every real writer.
