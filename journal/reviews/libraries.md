# Tester `libraries`: the library, the mount and MPI jobs, at commit 24c85e6

Found by an independent tester, a model. Run the scripts as root with `LEASEFS_BUILD` set; they use the harness in `tests/support`.
Each control passed. Causes are from reading the code; no fix was tried.

## 1. A recalled writer's crash leaves no unreported loss (a good checkpoint is replaced)
- **Promise:** Unchecked writes: "If a writer crashes or stops, its file replaces no other file."
- **Trigger:** machine A has `state.tmp` open. Machine B opens it with `O_TRUNC`, or appends. A's mount then gets SIGKILL or SIGTERM, with stores in a mapping or
  half of its `pwrite` calls done. The rename over `state` succeeds, A's missing bytes are zeros, and `may_be_incomplete` is false. The stores may follow the recall.
- **Cause:** the recall takes A's write segment, and stores request none. `remove_layout` (`src/metadata/state/state_layouts.cpp:78`) records a loss only
  if `is_writer()`, not for `may_write`. `flush_source_files` likewise waits only for `writer_ids`.
- **Script:** `crashed_writer_leaves_no_loss.py truncate|append ...`, 6 of 6 runs. **8280f62:** yes; it has no such protection at all.
- **Test:** `test_file_with_lost_stores_replaces_no_other_after_a_recall`.

## 2. Neither does a crash after an earlier expiry (a good checkpoint is replaced)
- **Promise:** the same.
- **Trigger:** A's lease ends while its writes are committed or still in mapped pages. A resumes, and crashes or is terminated before its next call on that file.
- **Cause:** `retire_handle` (`src/client/session/session_state.cpp`) sends the empty report, which ends the unreported loss. The handle is reopened only by its next call, so
  the metadata server knows of no writer meanwhile.
- **Script:** `crashed_writer_leaves_no_loss.py expiry ...`, 4 of 4 runs. **8280f62:** yes, as above.
- **Test:** `test_file_of_a_crashed_writer_replaces_no_other_after_an_earlier_expiry`.

## 3. Another machine's read makes a mapping lose its stores (with an error; no fault; a regression)
- **Promise:** docs/reference/posix.md, Mappings: stores fail only in a page that another machine has changed.
- **Trigger:** `msync` of an array of numbers, while another machine reads the file through `O_RDWR`. `msync` and `close` give `EIO`, and the file is marked as incomplete.
- **Cause:** the read's flush splits a write-back that has run for 100 ms, in the middle of a page. Since 2bd979b, `StoreCheck` (`src/fuse/page_cache.cpp`) also runs for the
  rest of the call, sees the commit of the first part, and restarts `commit_stores`. `check_unchanged` then takes the half-written page for another writer's.
- **Script:** `split_write_back_loses_stores.py`. With a `write_buffer` of 64 KiB or 1 MiB, 9 of 16 files in three runs. With the defaults it is rare: 3 files, in two of
  eight runs without a fault and with such data, on a loaded machine. Server stalls and rate limits did not make it more frequent. **8280f62:** no.
- **Test:** `test_stores_are_saved_while_another_machine_reads`.

## 4. A daemon still detaches its successor (programs then write to the local directory; a regression)
- **Promise:** the fix of 5ded28b.
- **Trigger:** a daemon has replaced a dead mount that a program still holds. During an outage a `stat` is killed, and the operator runs a plain `umount` and mounts again.
  The old daemon exits when the outage ends, and removes the new mount.
- **Cause:** the new mount gets the freed device number. `is_mount_displaced` is false for an ended connection, and `detach_moved_mount` compares only that number.
- **Script:** `reused_device_detaches_successor.py`, 3 of 3 runs. **8280f62:** no.
- **Test:** `test_daemon_that_replaced_a_dead_mount_leaves_its_successor`.

## 5. A read touches its whole buffer (a crash; a regression)
- **Promise:** `leasefs.h`: a read "fills the part of each buffer that lies below the file size".
- **Trigger:** a client that has written reads a file of 100 bytes. If the buffer is a longer mapping of a local file of that size, the program dies of `SIGBUS`.
  If it is 1 GiB of shared memory, all of that is allocated.
- **Cause:** `prefault_buffer` in `leasefs_preadv`, since 500b311.
- **Script:** `read_touches_whole_buffer.py`, 2 of 2 runs. **8280f62:** no.
- **Test:** `test_short_read_into_a_mapping_of_an_equally_short_file`.

## 6. The documented recovery still ends in a refused rename (a regression)
- **Promise:** docs/reference/library.md, Errors.
- **Trigger:** a rank writes two columns of 300 rows, and a `leasefs_stat` commits the first. After `EIO` it repeats both. The file is complete, but its rename gives `EIO`,
  also after a second repetition.
- **Cause:** above 256 ranges the lost ranges are a superset. `RepeatedWrites::record_write` subtracts the checksums of repeated writes in its gaps, which were never lost.
- **Script:** `repeated_writes_are_refused.py`, 2 of 2 runs. **8280f62:** no.
- **Test:** `test_writes_that_are_repeated_since_the_last_sync_allow_the_rename`.

## 7. A successful `leasefs_close` can leave an unreported loss (a refusal; a regression)
- **Promise:** docs/reference/library.md: "Handles that lost nothing continue under a new lease without an error."
- **Trigger:** a program syncs, is stopped beyond its lease, closes the file, and exits with 0 without `leasefs_disconnect`. The rename then gives `EIO`.
- **Cause:** `close_clean_layout` succeeds on an ended lease, and `OpenFile::close` does not wait for the empty report.
- **Script:** `close_precedes_empty_report.py`, 8 of 16 files in two runs. **8280f62:** no.
- **Test:** `test_file_that_is_closed_after_an_expiry_replaces_another`.

## What held
- `mpi_load.py`: 186 jobs of MPI-IO, PnetCDF and HDF5, with OMPIO and ROMIO. Under kills, pauses and partitions of servers no job failed. Under those of mounts, each
  checkpoint was intact, and the new one after exit status 0.
- `library_load.py`: two runs with 76 faults and about 75,000 operations: locks that end with `close`, sizes from `stat`, `fstat` and listings, appends, renames before `close`.
- 36 variants of a killed or terminated caller's blocked write, append or `sendfile`, with the next job on the same or another mount.
- Reads, writes and appends with buffers that map the same file; `close` of a locked, removed file; the daemon's end after its last bind mount is detached.
- A writer's own rename right after an expiry: 42 of 42, in the library and on a mount.

## Not tried
- 2bd04e7 and b146c27 were only read. No serial netCDF program ran, and no MPI read under faults.
- A library that repeats its writes before its delayed abort has arrived would keep the unreported loss. One attempt did not show it.
- An unrelated append by the same client at a lost append's offsets should count as its repetition.
- Find 3 with a recall or a rename in place of the read. One short attempt each did not show it.
