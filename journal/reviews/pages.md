# Finds of `pages`, on d351bee

## 1. A resize of a mapped file stalls the whole mount (hang; regression from 337f9e3)
`resize_probe_stalls_mount.py [--truncate] [--lock]`
- Trigger: one machine, no fault. `fallocate` or `ftruncate` of a file with cached pages, beside an `fstat` or a lock of it.
- Expected: progress (MT36). Actual: the mount reads no further request, for any file.
- Cause: `find_outdated_size` (src/fuse/size_update.cpp:174) calls `run_probe` without `announce_blocking()`. It relies on `fetch_attributes`,
  but `ThreadSignal::wait` (src/common/combining_lock.cpp:42) does not announce if the reply is already there. The only reader then waits
  for a probe that nobody reads. Thread stacks: no `leasefs-fuse` thread in `ppoll`, the probe in the root's GETATTR.
- Likely fix (untested): `announce_blocking()` at the start of `run_probe`.
- Runs: 5 of 6 within 20 s (the miss: `--lock --truncate`); 0 of 2 on 8280f62; the control passes. After SIGKILL the caller and the mount were still
  blocked 15 s later. By the code, the stall ends at `operation_timeout`; I did not wait for that.

## 2. `umount -f -l` lets a half-written file replace a checkpoint (loss; 8280f62 too; a variant that 838a999 claims to fix)
`detached_mount_finishes_failed_file.py`
- Trigger: `{ first; second; } > new` in a shell, with `umount -f -l` between the commands. The second one fails and the shell exits.
- Expected: an unreported loss, and `EIO` from the rename (docs/reference/posix.md). Actual: the first half replaces the good file.
- Runs: 3 of 3; the control (`umount -f`) passes.
- Cause: src/fuse/unreleased_handles.cpp:70. The exit of the first command has set `is_flushed`, and the superblock disappears within 2 s
  because the shell dies of the unmount.

## 3. `umount -l` makes a finished mapped file suspect (wrong refusal; regression)
`lazy_unmount_suspects_finished_file.py`
- Trigger: `umount -l` while a program has a file mapped. Later it stores, syncs, unmaps, closes and exits without an error.
- Expected: its rename succeeds. Actual: `EIO`. The manual admits this only for an unmount within milliseconds after the exit.
- Runs: 17 of 24 files, in 3 of 3 runs; 0 of 8 on 8280f62 and in the control.
- Cause: src/fuse/unreleased_handles.cpp:67. The last close ends a detached mount, so its RELEASE always races with the end of the connection.

## 4. A lock kills the holder of a file lease (broken promise MT36; regression from 337f9e3)
`lock_breaks_own_file_lease.py`
- Trigger: one process takes `F_SETLEASE` with `F_WRLCK`, reads through a mapping, and takes a record lock.
- Expected: the lock. Actual: SIGIO kills it. Runs: 3 of 3; 8280f62 and the control pass.
- Cause: src/fuse/page_cache.cpp:209 drops the pages with an `open()` by the daemon, which breaks the lease.

## What held
- pjdfstest: 238 files, 8,798 tests, all pass. fsx (xfstests): 2 seeds of 30,000 operations pass.
- A model of stores, writes, appends, resizes and copies under locks on two mounts: 3,087 operations, and 1,523 during 18 kills and pauses of servers.
- Concurrent stores into a last page that `pwrite` or `ftruncate` extends: 79 files.
- Truncates, chmods, renames and removals at 40 ms round trip time beside constant directory renames: 12 calls, none failed or took over 0.5 s.
- SIGTERM of a mount with four writers, 50 times: no partial file replaced another.

## Leads (seen, but not reduced to a script)
- In those 50 runs, 2 files whose `close` had succeeded were refused. Probably their RELEASE was queued after the mount had read the queue.
- In 16 runs with `umount -f`, 6 empty files could replace another. Probably their CREATE had no reply.
- A write-back error that no descriptor took fails the first `fsync` after a rewrite with `O_TRUNC` (8280f62 fails the `write`).
- Not tried: late requests across a failover, a mount without root, partitions, the descriptor probe of a5c6ab2.
