# The kernel's cached size went back, or missed a commit

## How it showed

Independent testers (models) found all but the fifth with no fault, on Linux 6.18. Each showed on 7.3 too.

| Trigger | Result |
| --- | --- |
| Niced processes call `stat` on a path while the file grows | The kernel's size went back: `SEEK_END` overwrote a closed record, `cp` was short, and stores vanished although `msync` succeeded. |
| `SEEK_END` beside such a `stat` | It missed another machine's commit. |
| `open` or `fstat` beside a local writer | `cp` and `cat` left out another machine's segment and exited with 0. |
| A lock on a read-only mount | `sendfile` kept the old size. |
| `stat` beside the first `fallocate`, on 7.3 (a known remainder) | It returned the old size. |

A late `fchmod` or `link` lowered the size too. That was only a lead; the new test shows it.

## What the kernel does

Read in `fs/fuse` of Debian's 6.1 and 6.12, and in `file.c`, `inode.c` and `notify.c` of the FUSE maintainer's development tree. I found no
source of the `dir.c` of 7.3, so its substitution in `stat` is known only from experiment.

| Event | Effect on `i_size` | Inode lock |
| --- | --- | --- |
| LOOKUP or GETATTR reply | Set, unless `attr_version` has risen since the request or a resize is running | No, except for `SEEK_END` |
| SETATTR or LINK reply | Always set | Yes |
| CREATE reply | Always set | No |
| End of a write call, copy or `fallocate` | Raised | Yes |
| Short read of a page | Lowered, under the rule of GETATTR | No |
| `open` with `O_TRUNC` | Set to 0, twice | The second time |

Each raises `attr_version`. A reply takes effect when its caller runs again, not when the daemon writes it. The first row keeps the size
from going back only if each reply was fetched after its request.

## Causes

- The path prefetcher and the lookup cache answered with attributes from before the request.
- The mount assumed that the kernel had used a reply that a write or an older reply had made it discard.
- The barrier's `lchown` failed with `EROFS`, which counted as success.

## The rule

The cached size never returns to an older state of the file, and when `open`, `stat`, `SEEK_END` or a lock returns, it is not older than the
start of that call.

`SizeLog` keeps the first half. An earlier fetch may answer a request only if the kernel has got no other size of that file since, and the
file has no local writes. Whatever the kernel has applied before the request was logged before its handler ran, so the answer is not older.

`update_kernel_size` keeps the second half. Unless the kernel is known to have the size, a thread of the daemon looks the file up by a
private name and reads the cached size with `statx`. That *probe* raises `attr_version` or meets a rise, so every older reply is void
afterwards. If writes keep discarding it, or an older SETATTR or LINK reply may be unused, a barrier follows. A CREATE that finds a file which
is already open on the mount replies `ESTALE`, so that the kernel looks it up instead.

| Option | Verdict |
| --- | --- |
| No prefetch for regular files | Right, but 3 round trips for each `stat`, and it fixes only the first cause. |
| `FUSE_NOTIFY_STORE` of the last byte | Cannot lower the size, and writes into a page that may hold a store. |
| Invalidate the attributes before each reply | That discards the reply of a concurrent `SEEK_END` just the same. |
| The barrier alone | `SEEK_END` holds the lock that it needs, and a read-only mount refuses it. |
| Private names in the root | A rename there holds the root's lock and waits for `SEEK_END`, whose probe would wait for the root. They now have their own directory. |

My first design let a probe narrow the sizes at which a write may be an append. A write can wait in the kernel's queue with the earlier size,
so only a request that holds the inode lock may do that.

## Cost

Requests to the metadata server, counted on a cluster on one machine:

| Call | Before | After |
| --- | --- | --- |
| `stat` or `open` of a file that is not open; any of the four calls on an unchanged one | 1 | 1 |
| `fstat`, `SEEK_END` or a second `open` after another machine's resize | 1 | 3 |
| `flock` and unlock after it | 4 | 4 |
| First `open` and `close`, three components deep, on a mount that cannot identify its callers | 9 | 11 |

A barrier adds 2. Checkpoints of 8 ranks on 2 mounts, alternately, with all of this round's changes to the mount up to then, at a load average
of 30 to 45 on 32 cores. Stalls in seconds:

| Pattern | Before | After |
| --- | --- | --- |
| Segmented, 512 MiB | 0.54, 0.58, 0.64 | 0.61, 0.62, 0.95 |
| Strided, 47,008 B, 256 MiB | 0.36, 0.36, 0.57 | 0.45, 0.40, 0.45 |
| Strided, 8 KiB, 64 MiB | 0.31, 0.33, 0.45 | 0.30, 0.36, 0.50 |

## Two hangs of this fix

Another independent tester, a model, found both. Each blocked a call for `operation_timeout`.

- If the file's last descriptor closed during a probe, later replies were no longer recorded in the state that the loop examined, so no probe
  counted. The loop now ends there. Test: `test_call_beside_the_last_close_returns`.
- The kernel reclaimed the private directory. Its next lookup waited for a rename in the root, which waited for `SEEK_END`, which waited for its probe.
  A descriptor that pins the directory would make an unmount fail directly after the last `close`, because RELEASE comes later. So a caller that may hold
  a lock now gives up its probe after 1 s without that directory. `SEEK_END` then probes through its caller's descriptor in `/proc`. If the mount may not trace
  that caller, and for a change of attributes, the call fails with `EINTR`, and a repetition succeeds. Test: `test_seek_beside_a_rename_returns_after_a_reclaim`.

## What remains

- Between those calls the size lacks other machines' changes, and so do cached pages. See [bug-kernel-caches-open.md](kernel-caches-open.md).
- If the daemon cannot reach its mount point, there is neither a probe nor a barrier.
- For a file that is not open, `stat` gets a barrier only if the mount has seen a resize start. I could not make that fail.

## Tests

`tests/applications/test_kernel_size.py`. Those of this entry fail without the fix, except `test_permission_check_under_the_inode_lock_returns`, which
guards against a deadlock of the fix.
