# Tester `mounts`: the mount and the client library at commit 855784d

Run the scripts as root with `LEASEFS_BUILD` set and `PYTHONPATH` naming `HARNESS`.
Linux 7.3. Causes are from reading the code; no fix was tried.

## Finds

### 1. zero_stores_vanish_after_extension.py (also `--fallocate`)
- **Class:** loss of stores that `msync` and `close` confirmed. MT11, MT12, B1. **8280f62:** no; a regression.
- **Trigger:** one mount, no fault. A write-back of the last page (here by a `read`) overlaps a local `pwrite` beyond that page, or a `fallocate`. Later, the program stores nonzero bytes into the new part of the page, syncs, stores zeros, and syncs.
- **Expected:** zeros. **Got:** the nonzero bytes on both machines, with no error.
- **Cause:** `record_cropped_range` (src/fuse/page_digests.cpp:71) sets `may_have_zeroed_writes`, and only a new read of the page clears it. Neither call drops that page. So every later `check_unchanged` (:98) takes each zero byte in the range for unchanged.
- **Fix:** record a cropped range only where a local write has put bytes (a hole has none to protect), and clear the flag once the page has been dropped or a write-back has covered it.

### 2. first_store_under_lock_marks_file.py
- **Class:** broken promise: `EIO`, and another machine's saved record is marked as lost, so the file cannot be renamed. MT11; docs/reference/posix.md ("In a file that is mapped and open for writing, every lock ... update[s] it"). **8280f62:** no; a regression.
- **Trigger:** no fault or race, and all changes are under one `fcntl` lock of a bounded range. A maps the file; B appends; A locks, makes its first access to the mapping (a store into the header) and unlocks.
- **Expected:** no error. **Got:** `EIO` from the unlock and `close`; `user.leasefs.incomplete` is B's record; `rename` gives `EIO`.
- **Cause:** `change_lock` (src/fuse/lock_operations.cpp:134) updates the size only if `has_cached_pages`, which the first page fault sets, not `mmap`. `commit_stores` (src/fuse/page_cache.cpp:116) then sees a cropped page. `read_file` (src/fuse/transfer_operations.cpp:47) has the same condition.
- **Fix:** test `needs_page_digests` and the size in the lock's reply; that costs a probe only if the size has changed.

### 3. store_below_old_local_end_vanishes.py
- **Class:** loss of a store that `msync` confirmed; M8 in a variant. MT12. **8280f62:** yes.
- **Trigger:** no fault or race. A once wrote past the offset and still has the file open. B truncates and rewrites it; A calls `fstat` and maps it; B appends within the last page; A reads those bytes through the mapping and stores into them.
- **Expected:** the store, or the documented `EIO`. **Got:** B's bytes and no error.
- **Cause:** `local_end` (src/fuse/open_files.h:31) is a high-water mark that only a local truncate lowers, but src/fuse/page_cache.cpp:116 reads it as "a call of this machine is still extending the file".
- **Fix:** count only unfinished calls, or lower it whenever the kernel gets a smaller size.

### 4. stat_hangs_after_last_close.py (also `--setxattr`)
- **Class:** hang for `operation_timeout` (120 s), then `ETIMEDOUT`. MT3, MT36. **8280f62:** no; a regression.
- **Trigger:** plain use. Another machine appends to a file. On a read-only mount, one process opens and closes it while another calls `stat`. On a writable mount `setxattr` hangs the same way, and holds the inode lock meanwhile, so writes to the file block, and SIGKILL does not end them.
- **Expected:** the size at once. **Got:** a blocked call, between the 3rd and the 5,109th.
- **Cause:** `update_kernel_size` (src/fuse/size_update.cpp:96) keeps the `OpenInode` that the last close then erases (src/fuse/open_files.cpp:45). The probes' lookups are recorded in no inode or a new one, so `fresh_sizes` never gets the new size and each probe is `kOutdated`. The barrier cannot help: it gives `EROFS`, or waits for the caller.
- **Fix:** end the loop once the inode has no handles, or keep the entry while a probe runs.

### 5. probe_waits_for_root_after_cache_drop.py
- **Class:** deadlock for `operation_timeout`, which holds the lock of the mount's root; then `ETIMEDOUT`. Commit fcbb933 claims to fix it. MT3, MT36. **8280f62:** no; a regression.
- **Trigger:** no fault. `SEEK_END` on a file in the root that another machine extends, beside a `rename` of it, when the kernel reclaims the private directory's dentry. The script uses a remount; memory pressure and `drop_caches` reclaim it too.
- **Expected:** both calls return. **Got:** both block.
- **Cause:** `forget_node` (src/fuse/name_operations.cpp:35) looks the directory up again only after it is gone. That needs the root's lock, which the rename holds while it waits for `SEEK_END`, which waits for its probe.
- **Fix:** pin the dentry while files are open (an `O_PATH` descriptor), and probe relative to it.

### 6. idle_truncating_open_blocks_overwrite.py
- **Class:** broken promise; a hang for a program that repeats after `EINTR`, as documented. MT10, MT36. **8280f62:** no; a regression.
- **Trigger:** one mount, no fault or race. A descriptor from `open(O_TRUNC)` of an existing file stays unused. Through another one, a write with hidden flags (io_uring) overwrites offset 0.
- **Expected:** success, at the latest when repeated. **Got:** `EINTR` from all 50 attempts in 5 s.
- **Cause:** `may_equal` (src/fuse/kernel_size.cpp:118) holds for 0 until a request on the truncating handle itself (`confirm_open`). No barrier clears that.
- **Fix:** also confirm the open at any later request of its thread, or once that thread is seen outside `open`.

### 7. watchdog_blocks_on_mapping_caller.py
- **Class:** hang without a timeout; SIGKILL does not end it, and `ps` and `pgrep` hang for the whole machine. MT28. Unlike X28, the watchdog is alive. **8280f62:** yes.
- **Trigger:** only the daemon is killed, while a process that has a file open for writing is in an `mmap` that waits for a write-back. It first showed in the second kill of a random load, and lasted 20 minutes, until `umount -f`.
- **Expected:** the call ends. **Got:** the caller and `leasefs-watch` stay in state D.
- **Cause:** `kill_writing_ranks` (src/fuse/crash_watchdog.cpp:148) reads `/proc/PID/environ`, which needs the address space lock that the caller holds (kernel stacks: `environ_read`, `fuse_file_mmap`). The watchdog fails requests only afterwards, and keeps `/dev/fuse` open.
- **Fix:** decide at the open whether the process is a rank, and keep that in the shared state.

### 8. slow_server_link_loses_writes.py
- **Class:** broken promise: returned writes are lost, with an error. CO31. **8280f62:** yes. The journal's open item and its xfail concern a client's uplink; here five healthy servers could take the data.
- **Trigger:** the link to one of six data servers degrades to 500 kbit/s. One mount writes 8 MiB and syncs. With that link down (the control), the file is saved in about a second.
- **Expected:** the file leaves that server. **Got:** `ETIMEDOUT` after 139 to 176 s; the server is never marked slow or unreachable. At 1.5 Mbit/s, 32 MiB had not finished after 200 s; at 5 Mbit/s, 128 MiB took 86 s (1 run each).
- **Cause (inferred):** `is_congested` (src/client/links/link_monitor.cpp:36) holds if any one link is slow, and suppresses the report (src/client/session/retry.cpp:41). I did not find out why the metadata server's rule for slow servers does not apply.
- **Fix:** count congestion as the client's own only if it shows on several links.

## Runs

Each script and variant showed its bug in 3 of 3 runs, and each control held as often. Each ran once on 8280f62.
4 and 5 ran once more with `--wait`, which gave `ETIMEDOUT` after 120 s. The control of 8 takes the link down; no run had a healthy link.

## What held

- pjdfstest (8,798 cases), and fsx with 6,000 operations in each of five settings, two of them with io_uring.
- Records under `flock`, `fcntl` and OFD locks and with `RWF_APPEND`, from two mounts, beside `stat`, `chmod`, `link` and `setxattr`: about 20,000 confirmed
  records, none missing, doubled or torn, and no size went back. The runs had about 490 killed processes, and 18 pauses or restarts of mounts and servers. This led to 4.
- Four processes with nonzero stores, writes, copies, extensions and attribute changes on one mapped file, on one and on two mounts, also with server kills and pauses.
- The replacement of a dead mount with shared propagation, a slave namespace, a bind mount of the parent, a busy mount and `ro`.

## Not tested, and leads

- Two `leasefs mount` commands at once on a dead mount both succeed and stack. SIGTERM of the lower one then leaves a dead mount (seen once).
- A replacing mount logs "failed to unmount /tmp/leasefs-mount-XXXXXX" at its exit (seen once).
- A `read` past the cached size before a mapping's first access, as in 2. A failed write also raises `local_end`, as in 3.
- 7 with a page fault in one thread and `mmap` in another, and on SIGTERM. Only one SIGTERM beside probes ran.
- `WriteThrottle` can pause all of a mount's writes for up to 56 s after one failed transfer, close to the 60 s after which a recall revokes it.
- `DirectoryLookups` shares its entries among callers with thread id 0.
- The library at descriptor and thread limits, and `UnlockRetrier`, were only read.
