# Tester `mount`: clients and connectors at commit 8280f62

Run the scripts as root with `LEASEFS_BUILD` set and `PYTHONPATH` naming `HARNESS`.
Causes are from reading the code; no fix was tried.

## Finds

### 1. write_back_extends_truncated_file.py
- **Class:** wrong answer (a truncate is undone; zeros that nobody wrote). MT12 ("an old store never ... extends a truncated file"), CO19.
- **Trigger:** plain use, no fault or delay. A stores into a mapping and calls `msync`; B calls `truncate(path, 0)` meanwhile.
- **Expected:** size 0 in either order. **Got:** size 4 MiB, with 3 MiB of A's old stores after 1 MiB of zeros.
- **Cause:** `commit_stores` (src/fuse/page_cache.cpp:66-75) crops the pages at the size of its read, and then writes with an ordinary `write`. Nothing holds the size between the two, so the write obtains a new layout after the truncate and extends the file.
- **Fix:** give the write a precondition (same epoch or change count as the read, checked when it takes its stamp) and repeat the comparison otherwise; or commit write-backs without an end offset.

### 2. lock_outlives_process_after_outage.py
- **Class:** hang of every later locker, on all machines. MT7, MT16, CO23.
- **Trigger:** the holder of an `fcntl` lock exits while no metadata server answers for longer than `operation_timeout`. The lease survives such an outage.
- **Expected:** the lock is free after the outage. **Got:** `EAGAIN` with no holder alive; nothing releases it while that mount lives.
- **Cause:** `release_descriptor_locks` (src/fuse/lock_operations.cpp:153) erases the owner and tries the unlock once; `release_lock` (src/client/session/locking.cpp:42) gives up at the timeout. The server drops locks only with their client (src/metadata/state/state.cpp:252), not with its last layout of the file. `release_handle_locks` and `leasefs_close` (src/api/file_api.cpp:104) also try once. Unlike M18, the program has no descriptor left with which to repeat the call.
- **Fix:** repeat the unlock of a closed owner in the background until it succeeds or the lease ends, as `discard_layout` does for layouts.

### 3. create_fails_after_partition.py
- **Class:** broken promise, and a leaked writer. CO25 ("an `open` with `O_TRUNC` or `O_EXCL` does not fail with `EIO` after it took effect", which CHANGELOG.md lists as fixed), MT14.
- **Trigger:** a partition longer than the lease begins while a create with `O_EXCL` or `O_TRUNC` (`fopen(path, "w")`) is in flight.
- **Expected:** a descriptor. **Got:** `EIO`; the file exists, and `open_transaction_count` stays 1 with no descriptor anywhere.
- **Cause:** the replayed reply has only a file id (src/metadata/layout/layout_service.cpp:56). `reopen_handle` (src/client/session/open_file.cpp:254) does not update `attributes_`, so `create_file` (src/fuse/handle_operations.cpp:96) replies with mode 0. The kernel rejects that and sends no RELEASE.
- **Fix:** take the attributes from the reopen.

### 4. repeated_mkdir_fails_after_removal.py
- **Class:** broken promise. CO25, CO31.
- **Trigger:** the reply to `mkdir` is lost with its connection, and another machine removes the name before the resend (1 s; no lease expires). `symlink`, `link`, `chmod` and `truncate` did the same (2 of 2 each).
- **Expected:** success. **Got:** `EIO`.
- **Cause:** `encode_outcome_attributes` returns only the file id for a removed inode, and `reply_entry` (src/fuse/name_operations.cpp:12) and `set_attributes` (src/fuse/attribute_operations.cpp:187) pass mode 0 to the kernel.
- **Fix:** fill in the type and a link count of 0 in the mount, from the request or the node's last attributes.

### 5. rmdir_marks_other_directory_removed.py
- **Class:** wrong answer that lasts: a directory with files lists as empty, without an error. MT3, CO24.
- **Trigger:** no fault; metadata replies take 50 ms. A calls `rmdir("output")` while B does `rename("output", "previous")` and `mkdir("output")`. A process on A has the old directory open.
- **Expected:** `previous` shows its file. **Got:** on A, an empty listing and `ENOENT` for the file, still 12 s later; B is right.
- **Cause:** `remove_name` (src/fuse/name_operations.cpp:107) removes by name, and so removes B's new directory. The kernel sets `S_DEAD` on the inode that it had looked up, and lookups keep returning that node (src/fuse/node_table.cpp:23) while anything holds it. A rename onto a directory should do the same (not run).
- **Fix:** send the looked-up file id with the removal and answer `ESTALE` on a mismatch; or give a directory a new alias when a lookup finds a node that this mount has removed.

### 6. lost_stores_under_lock_mark_nothing.py
- **Class:** loss: zeros replace a good checkpoint, although the mount keeps running (so not K9) and has long resumed (so not K10). MT19, MT22.
- **Trigger:** a program holds `flock` on a file and fills it through a mapping; its mount is paused past the lease. `close` fails and is ignored. With `pwrite` in place of the mapping (the control), the file is marked.
- **Expected:** the mark, and `EIO` from the rename. **Got:** no mark; the rename succeeds and all 65,536 bytes read as zeros.
- **Variants (1 run each):** without the lock, the stores are saved. With a lost `pwrite` in place of the lock, the mark covers only that write, and the lost stores read as zeros.
- **Cause:** `report_lost_writes` (src/client/session/open_file.cpp:192) goes through `run_on_handle`, which refuses every handle that has lost locks or writes (:246, :247, :321). `write_back_pages` (src/fuse/page_cache.cpp:112) ignores that all reports failed.
- **Fix:** report with the ended layout's ticket, as `retire_handle` does, or through a new handle.

### 7. write_back_replaces_later_write.py
- **Class:** loss of saved data, with no error on either machine. MT12 ("an old store never replaces a later commit"), B1. X19 orders a store at its write-back, but MT12 and K23 promise `EIO` for this conflict.
- **Trigger:** plain use, no fault or delay. A has stored into a mapping. During A's write-back, B overwrites some of those bytes and calls `fsync`.
- **Expected:** B's bytes. **Got:** A's older bytes.
- **Cause:** as in 1: `check_unchanged` and the write (src/fuse/page_cache.cpp:70, :75) are not atomic, and the write takes its stamp after B's.
- **Fix:** hold an exclusive layout of the pages from the read to the commit, and repeat the check if it is recalled. That also fixes 1.

### 8. lost_lock_fails_unrelated_reader.py
- **Class:** broken promise. MT14 ("Everything else continues"), LB14.
- **Trigger:** one process has a shared `flock` on an input file, and the mount is paused past its lease. Another process has the file open read-only and never locked it.
- **Expected:** its reads continue. **Got:** `EIO`, also after the holder has exited. A second library handle gets the same from `pread` and `close` (1 run, with `evict`).
- **Cause:** `lock_loss_count` belongs to the file (src/client/session/session_state.cpp:98, open_file.cpp:310), not to the handles of the owner.
- **Fix:** fail only the owner's handles, or state it in docs/reference/posix.md and docs/reference/library.md.

### 9. reversed_directories_give_eloop.py
- **Class:** broken promise (minor). MT3, MT36; X34 allows only an old `..`.
- **Trigger:** no race. A shell on A is in `old/new`; B runs `mv old/new new; mv old new/old`.
- **Expected:** `cat old/file` works. **Got:** `ELOOP` for each new process, until something on A uses the new absolute path.
- **Cause:** `select_directory_node` (src/fuse/node_table.cpp:30) returns the cached node of an ancestor, and makes an alias only for a repetition by the same thread. The kernel does not repeat after `ELOOP`.
- **Fix:** return an alias at once if the node is a cached ancestor of the parent.

### 10. munmap_ends_later_record_lock.py
- **Class:** wrong answer: two machines hold one exclusive lock. MT7, CO23. Unlike M10, it is a process's `fcntl` lock and needs no race.
- **Trigger:** a `close` gives `EIO` for a failed write-back (here K23's conflict). The program opens and locks the file again, and then unmaps its old mapping.
- **Expected:** the lock is free after that `close`, and the new lock holds. **Got:** the old lock stays, and `munmap` then ends the new one.
- **Cause:** after a write-back error the kernel's `fuse_flush` returns without sending FLUSH (inferred; kernel source not opened). The process stays in `lock_owners`, although `release_handle_locks` (src/fuse/lock_operations.cpp:169) assumes that each process has removed itself, and the RELEASE unlocks everything of that owner.
- **Fix:** when an owner locks through another handle of the file, remove it from the older handles, so that only the handle of its latest lock releases it.

### 11. rename_fails_beside_killed_writer.py
- **Class:** broken promise (minor): a spurious `EIO`. MT25, MT16.
- **Trigger:** no fault. A process that writes a file is killed while another machine renames a directory above it. All its writes are saved.
- **Expected:** success. **Got:** `EIO` from 1 to 18 of about 650 renames beside 300 kills.
- **Cause:** `close_unfinished` (src/client/session/open_file.cpp:177) commits and then closes with `abort`, which `flush_source_files` (src/metadata/namespace/incomplete_file_service.cpp:159) takes for lost writes.
- **Fix:** a separate flag for "unfinished, nothing lost"; or document the error.

## Runs

Each script showed its bug in 3 of 3 runs (6: 4 of 4), and each control held as often. 1 and 7 showed within 3 iterations.
2 also showed with `--default-timeout` (120 s; 1 run). 1 also showed on a single mount, with `open(O_TRUNC)` (1 run).
`partition_support.py` is the proxy of 3 and 4.

## Seen once, without a script

- `readdir` on an open directory gives `EACCES` after `chmod 300`; the server checks each page again.
- `CAP_DAC_OVERRIDE` (for writing), `CAP_FOWNER` and `CAP_CHOWN` have no effect for a user other than root. docs/reference/posix.md does not list it.
- After its `subdirectory` is removed, a mount gives `ESTALE` for its root, also to `df`. It still unmounts.

## What held

- A differential test with two library clients and two mounts against a model: 102,000 steps on 1,277 files, 91,000 of them during 60 faults
  (kills and pauses of data and metadata servers, pauses of mounts, drains). It covered vectored and strided I/O, read-ahead, appends,
  truncates, layouts, `SEEK_HOLE`, `st_blocks`, compression, and small buffers and caches.
- Library threads on shared handles with a 2 ms timer signal and a 64 KiB `write_buffer`: 86,000 steps, most beside server kills, some with
  floating-point traps and 200 KB stacks. 1,418 forks beside busy threads, each connecting again.
- 65,000 writable handles, read-only handles and locked ranges in turn, each across a failover; 1,200 waiters for one `flock`; a `pwritev` and
  `preadv` of 3 million pieces; odd stripe units; offsets near 2^32 and 2^62.
- 221,000 `stat`s, listings and reads through the name and data caches, beside replacements of files and directories, failovers and paused mounts.
- 90 s of random calls with kills, signals, and delayed or dropped replies: no leaked layout or lock, and no crash. This led to 11.
- 14,000 reads of incomplete files at byte granularity, also after rewrites, drains and restarts.
- `O_APPEND` by callers that the mount may not trace; removed open files with and without the trash; `undelete` under a working directory;
  names and attributes that are not UTF-8; 4,000 name calls of the library against a local directory (only the choice of errno differed).
- MPI-IO on two mounts with ROMIO and OMPIO: shared pointers, `set_size`, `preallocate`, append mode and nonblocking strided writes; atomic
  mode with ROMIO. OMPIO's atomic mode failed on a local directory too. fio with five engines; ext4 on a loop device.

## Not tested, and leads

- Mounts by ordinary users: `/dev/fuse` has mode 0600 on this machine. A root mount without `CAP_SYS_PTRACE` covered only the untraceable callers.
- 2 through `leasefs_close` and `flock`; 5 with a rename onto a directory, and without the delay; 10 after `ENOSPC` or `EDQUOT` at a write-back.
- Replies to one owner's concurrent lock and unlock that are reordered by a reconnect could leave `HeldLocks` different from the server.
- A `stat` during an outage starts a foreground commit, whose timeout may drop another process's writes that the background commit would have kept.
- `check_executable` (src/fuse/page_cache.cpp:36) may give `SIGBUS` after a `touch` if a late abort record raises the change count.
- Mounts with a per-user key after a lease expiry (access proofs name the old client id); `std::bad_alloc` in the library; MPICH.
