# Tester `connectors`: the client library, alone and beside mounts, at commit a2f51fa

Found by an independent tester, a model. The scripts need `LEASEFS_BUILD` and `PYTHONPATH=HARNESS`. Each find showed in every run, at least
twice, and each control passed. 8280f62 has all of them except 6. Causes are from reading the code; no fix was tried.
Tests: `tests/unit/api/test_process_scenarios.py` for the scenarios of `process_failures.py`, and `tests/cluster/test_library_losses.py`.

## 1. A writer's timeout lets a half-written file replace the good one (loss of saved data; Unchecked writes)
- `library_abort_leaves_no_loss_state.py`. The data servers pause for longer than `operation_timeout` (5 s, and the default). The library gives up
  a rank's writes, and the rank is killed without having seen an error. `may_be_incomplete` is false, the rename succeeds, and half of the checkpoint is zeros.
  Without the pause, the same kill makes the rename fail. A failed `close` before the kill changes nothing.
- Cause: `src/client/session/session_state.cpp:179` aborts the layout. `write_commit` in `src/metadata/layout/commit_service.cpp` sets no `abort_time`,
  so `src/metadata/state/state_layouts.cpp:78` records no loss, and the library marks nothing.
- Fix: record an unreported loss for such an abort, unless the client has marked the file.

## 2. A failing call in an exit handler corrupts the heap (wrong data saved, or a crash; LB1, LB6)
- One call fails in `main`, such as `leasefs_stat` with `ENOENT`, and another in an `atexit` handler or a static destructor.
- `process_failures.py save_records_at_exit`: 8 to 41 bytes of heap data replace the program's bytes in the file. `close` succeeds, and the exit status is 0.
- `process_failures.py fail_call_at_exit`: a double free aborts the program before its close.
- Cause: `exit` destroys the `thread_local std::string` of `src/api/handles.cpp:8` before it runs the handlers.
- Fix: storage without a C++ destructor, such as a `pthread_key_t`.

## 3. An unlock can succeed without a commit (loss of a confirmed write; CO1, LB13, MT1)
- `unlock_without_lock_commits_nothing.py`, also with `--mount`: lock, lock, unlock, write, unlock, and then an eviction or a killed mount. The record is lost.
- Cause: `src/client/session/open_file.cpp:271` returns before the commit if the owner holds no lock.
- Fix: commit first, or promise it only for an unlock that releases a lock.

## 4. A buffer that maps the same file deadlocks the client (loss of returned writes, with an error and no fault; CO8, LB16)
- `process_failures.py write_from_mapping`: `leasefs_pwrite` of 4 KiB from a mapping of the same file, opened with `O_RDWR` on a mount, stalls until the lease ends.
  One run each: `leasefs_pread` into such a mapping did the same; 8 MiB written over their own range failed after 68 s; `O_RDONLY` worked.
- Cause: `src/client/write/writer.cpp:284` and `:334`, and the read path, copy fewer than 16 KiB under the runtime's lock. The page fault
  makes the mount wait for this client's answer to a flush, and renewals need that lock too. A large call faults while a commit waits for it.
- Fix: fault the buffer in before the call is admitted, or document the restriction.

## 5. A library client's own rename commits nothing (the good file becomes empty; the documents disagree)
- `own_rename_commits_nothing.py`: write, rename over the good file, crash. docs/reference/posix.md says that a rename first has all writers commit;
  docs/guarantees.md names only a rename "by a mount or another client".
- Cause: `flush_source_files` in `src/metadata/namespace/incomplete_file_service.cpp` skips the caller, because the library does not set `flushes_own_writers`.

## 6. The documented recovery ends in a refused rename (refusal; a regression)
- `repeated_writes_cannot_be_renamed.py`: after `EIO`, the program repeats the writes since its last commit, as docs/reference/library.md says. The file is complete, but
  its rename gives `EIO`, `leasefs_is_incomplete` gives 0, and the library has no `accept-loss`.
- Cause: the library reports no lost ranges (`LossReporter::report_ranges`), so only a rewrite of the whole file ends the state, as docs/reference/posix.md says.

## 7. The library shows a size that is taken back (wrong answer; B3, P3, P4)
- `library_stat_shows_uncommitted_size.py`: `leasefs_stat` and another handle's `leasefs_fstat` give 4100, and 4 after an eviction.
- Cause: `src/client/session/session.cpp:174` and `handle.cpp:22` add uncommitted writes on purpose; the manual does not say so.

## 8 to 12. Crashes and a hang (`process_failures.py SCENARIO`)

| # | Scenario | Trigger and result | Cause |
| --- | --- | --- | --- |
| 8 | `read_at_exit` | Compressed data is read in `main` and in an exit handler: `SIGABRT` (LB1) | The destroyed `thread_local` objects of `src/protocol/compression/block_codec.cpp:38` and `:55` |
| 9 | `compress_at_thread_limit` | The first compressible write at a thread limit: `SIGABRT` (LB1; known bug M19 in part) | `src/common/real_runtime.cpp:107` starts threads after the connect |
| 10 | `write_at_memory_limit` | Writes under `RLIMIT_AS`, also with 16 MiB free: `SIGABRT` (LB1) | `src/common/buffer_pool.cpp:37`, and uncaught `std::bad_alloc` |
| 11 | `fork_during_log_message` | The child of a fork during the log handler hangs in `leasefs_set_log_handler` (LB3; a race, widened by a slow handler) | The sink's mutex in `src/api/logging.cpp:14` has no fork handler |
| 12 | `reload` | `dlopen`, `dlclose`, `dlopen`: `SIGABRT` (no stated promise) | libprotobuf keeps the descriptors; link with `-z nodelete` |

Successful calls can also change `errno`, although `leasefs.h` says that a function does not set it (one run, no script).

## What held
- `mixed_client_load.py`: six runs of 200 s with 242 kills and pauses, three with frequent evictions; about 64,000 operations and no violation.
  In a seventh run one worker ended with a nonzero status that the script did not yet print, with no message and no kernel record of a crash. Its history
  was not checked. The cause is unknown; four more runs of that seed passed.
- 300 forks and 100 exits beside busy threads; an append and a read above 4 GiB; 2 million overlapping pieces; offsets up to 2^62; extreme striping
  options; a 16 KiB thread stack; 65,536 handles across failovers; buffers that map another file during failovers.

## Not tried
- MPI-IO, HDF5 and netCDF; network partitions; find 1 with `ENOSPC` as the cause of the abort; a page fault on another file that outlasts the lease.
