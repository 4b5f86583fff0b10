# One short lease for all of a mount's directories

## Problem

[Directory leases](directory-leases.md) lasted 100 ms each, and covered no directory times, absent names, links or listings. A repeated `import xarray` sent 3,500 requests
for names and attributes. The kernel cached nothing, so it also sent two requests to the mount for each component of each path.

## The lease

| Option | Verdict |
| --- | --- |
| A lease of seconds per directory, renewed in bulk | A failover would have to wait for it, or journal it. A dead reader stops a change for seconds, and every idle job gets the callback. |
| A log of changes that each client reads, and no holders on the server | Each change would call back every active client |
| Leases without expiry on directories, valid under one lease per client that ends within the leader lease | Chosen. A busy mount sends about three renewals per second and an idle one none. An idle one gets no callback either: its next lease lists what it has missed. |

The first create of a checkpoint revokes a listing lease, so a directory gets none if it is empty, has `require_complete`, or has a file of 16 MiB that is not executable. The age of its
last change was no usable sign, because checkpoints are an hour apart. Without the exception for executables, `lib` and `bin` of a Python environment would get none. Only a listing brings
that lease, so ranks that test for a missing name get none.

## The kernel

Read in Linux's `fs/fuse/dir.c`, `readdir.c` and `notify.c`:

- A timeout is added to `jiffies` when the calling thread runs again, not when the mount replies. A timeout "inside the lease" is therefore not enough: a stopped daemon may write its reply
  late, and a caller may wait for a processor.
- The revalidation of a name sets its timeout without any lock or version that an invalidation could use to overrule it.
- A lookup that finds an existing inode under a new name keeps that inode's cached ACL. So an inode with an ACL gets timeouts only in GETATTR.

| Option | Verdict |
| --- | --- |
| Timeouts of seconds, and invalidations | Not built. The invalidation of a name takes its directory's lock, which a local `create` that waits for the revocation holds. It also unhashes the name, which breaks `getcwd` and detaches mounts. |
| `FUSE_NOTIFY_INC_EPOCH` | Needs no lock, but unhashes every name, and older kernels lack it |
| A timeout of one tick, which a revocation waits out | Chosen, and [removed later](bugs/kernel-name-timeouts.md). A path's directories then cost one request per 8 ms, and a file one LOOKUP. A timer signal clears the timeouts of a reply that is about to be late. |
| READDIRPLUS | Not built: most of its attributes would expire before `du` gets to them |
| Pages and listings in the kernel's cache | Not built: the kernel validates them by modification time, which a program can set back |

The paths still come from `/proc`: a call that ends at anything unleased needs them for its single request. That request can now start in the middle of a path.

## Result

Behind 200 us, with 4 data servers and a Python environment of 15,631 entries. Requests to the metadata server, apart from opens and closes; the old ones were counted without a trusted clock:

| Program | Before | After |
| --- | --- | --- |
| First `du` | 8,416 | 226 |
| Repeated `import xarray, netCDF4` | 3,467 to 3,479 | 24 to 80 |
| Repeated `make` with nothing to do, 1,500 files | 415 to 455 | 0 to 1 |

Seconds with a trusted clock and [deferred opens](deferred-opens.md), old and new one after the other, at a load of 100 to 160 on 32 cores:

| Program | Before | After | Local disk |
| --- | --- | --- | --- |
| First `find -mtime` | 13.1 | 2.2; 0.94 in another run | 0.08 to 0.16 |
| `make` with nothing to do, three runs | 1.21, 1.11, 1.23 | 0.64, 0.30, 0.12 | 0.04 to 0.07 |
| `tar x` of 462 entries; their deletion | 14.0; 2.9 | 13.5; 2.7 | |

Without a trusted clock no call gets faster, because a probe replaces each request. Side by side, `make` took 1.59, 1.94 and 2.11 s before, and 1.69, 2.07 and 2.14 s after;
`tar c` took 8.3 to 13.2 s and 8.5 to 10.7 s.

## What failed

A thread in uninterruptible sleep first counted as not having applied its reply. Four processes that made directories in a listed one then took 0.9 to 1.1 s: three waited for the directory's
lock, whose holder waited for the revocation. Only the lookup of an inode that the kernel may have to allocate counts so now, and they take 0.04 to 0.11 s.

## Do the checks fail?

| Disabled rule | Result |
| --- | --- |
| A revocation waits for the kernel's timeouts | `test_changes_of_another_mount` fails |
| An idle holder learns of revocations | 16 of 30 random seeds with trees fail |
| A change waits for the callback's answer | None of 234 such seeds fails: the callback is still sent, and arrives first. The scenarios that hold it back [fail](simulator.md#the-mutants-before-release-03). |
