# The last mapped page

## Problem

The kernel discards the bytes of a cached page past its cached size, in three places:

| Event | Effect |
| --- | --- |
| A write-back | `fuse_send_writepage` ends it at the size. With iomap, the rest of the page is zeroed first. |
| A SETATTR or LINK reply or `fallocate` raises the size | `truncate_pagecache_range` zeroes the page from the old size. |
| A LOOKUP or GETATTR reply changes the size | `truncate_pagecache` zeroes the page from the new size. |

If another machine has extended the file, those bytes may have held valid stores, and no request shows whether they did. The mount
[guessed](bugs/last-mapped-page.md) from a record of its own running calls, and that went wrong in both directions:

- A store was lost silently if two machines extended the page at once.
- `msync` gave `EIO`, and marked the file, whenever another machine had written beyond a mapped array whose length is no multiple of a page.

Take a page with stores, then a remote extension, then `msync`. The requests are the same with and without a store into the added bytes. So no rule at the write-back
can be right for both; the mount must act before the extension.

## Options

| Option | Verdict |
| --- | --- |
| Discard silently, as commit 8280f62 did. POSIX leaves access to added bytes unspecified. | Loses stores of a program that has synchronized with the extender. |
| An exclusive layout of the file for each write-back, and an error after any remote change | Machines could not store into different pages at once. |
| Judge by the committed size | The commit by age makes the same program fail a second later. |
| Round the kernel's size up to a page | `sendfile` would return the extra zeros. |
| Raise the size with `FUSE_NOTIFY_STORE` | It writes a byte into a page that may hold a store. |
| A shared lease on the size, in the metadata server | Mappers would not take turns. But it needs a new callback, a new kind of conflict, and recovery after a failover. Not built. |
| The rights of an append, while the page is cached | Chosen. No change of the protocol. |

## The rule

The kernel caches a partial page only while no other handle can extend the file.

1. The read of that page *pins the size* (`SizePinner`): the only-writer status, or an exclusive segment from the end of the file on.
2. If the kernel's size lies below the bytes of the read, probes raise it before the reply.
3. A recall of the pin first writes the page back and drops it.

Safety does not depend on those steps succeeding. A write-back that ends below the end of the file is an error unless the pin was in effect, or a
running local write covers the rest. So is the write-back of a page that the kernel may have zeroed without a pin.

One inference remains, in `SizeReplies`. A thread that applies a size waits for the lock of a page that is being read, and then zeroes what the read has returned.
The mount looks in `/proc` whether that thread still sleeps in its call. If it does, the page's write-back fails. A thread that is runnable a second after its
reply counts as finished. That was [wrong](size-changes-under-the-pin.md), and has been replaced.

Deleted: `LocalEnd`, the recorder of extensions, the query of the size before a write that skips a range, the sets of zeroed and erasable bytes, and the tracking of growths in
`KernelSize`. The code did not shrink: the pin and its recall take more lines than the guesses did.

## What failed

| Attempt | Failure | Change |
| --- | --- | --- |
| The pin had only the exclusive segment | The handler's write-back asked for the rest of the page, and waited behind the append that had recalled it. | A pin includes the right to write the page. |
| Probes until the size is raised | During an extending direct write, every probe of Linux 7.3 waited for the locked page, and so did the write. The read hung. I found no source of that version's `inode.c`. | The probes end after 1 s. Bytes that a running write covers need none. |
| `fallocate` paused the handle's writes | It waited behind the recall, whose write-back waited for the pause: 2.5 s and `EIO` in all three concurrent random runs. | A growth pauses nothing. |
| A resize through any handle | It recalls the mount's own pin, and the kernel writes nothing back during a truncate. Found by reading. | The handle with the pin resizes, with the caller's credentials. |
| A released pin counted as having been in effect | In the simulator, a recall arrived after its layout had been revoked. | The end of the layout also marks the last released pin as lost. |
| The read's own probes counted as threads that may zero the page | `EIO` beside a local appender, with no other machine. | They are exempt. |

## The unlock

An invalidation writes dirty pages back one at a time, each with a commit. The daemon now calls `sync_file_range` first, which sends runs of up to 256 pages in parallel and
takes no inode lock. A write-back compares each page by itself, so a conflict loses no neighbor. The invalidations of an `open`, `mmap` or `stat` still write single pages.

## Results

Three alternating pairs on one machine, with 8 mounts and 4 data servers. The load average was 176 to 279 on 32 cores, so only large ratios mean anything. Seconds:

| | Commit 071fcf7 | With the pin |
| --- | --- | --- |
| Unlock after stores into 650 pages | 21.1, 13.4, 9.5 | 0.37, 0.16, 0.09 |
| 8 machines load from the last page at once, with `O_RDWR`; the slowest | 0.034, 0.017, 0.011 | 0.55, 0.35, 0.17 |
| Fill 128 MiB through a mapping, and `msync` | 13.9, 14.8, 5.5 | 14.6, 8.2, 3.2 |
| The same with `write` and `fsync` | 1.0, 0.71, 0.44 | 0.81, 0.54, 0.25 |

The second row is the price: those machines take turns, each with a fence. It was not measured with more of them. Filling an array still takes over ten times as long as writing it; nothing here aims at that,
and it was not profiled.

`test_random_mapped_calls.py` makes random calls from three mounts, in turn and at once, and compares each result and the final content with a local file. Without concurrent `stat` calls it permits no error.
Against 071fcf7, 8 of the 9 cases that finished, of it and of the test below another machine's write, failed. `size_pin_test.cpp` runs the pin in the simulator, with a failover and a partition; the random
simulation has no pins.

## Known issues

| Test | Outcome |
| --- | --- |
| `test_store_during_extensions_by_two_machines_is_saved_or_reported` | Fixed |
| `test_unlock_needs_no_journal_record_for_each_page` | Fixed |
| `test_completely_stored_file_is_charged_in_full` | [Fixed later](bugs/write-back-omits-unchanged-bytes.md). A whole page could replace the rest of a write call that a recall has split, or another machine's concurrent write-back. |
| `test_mapped_buffer_may_be_evicted_during_a_library_write` | Still open before Linux 6.11; not examined |
| `test_stores_beside_another_machines_write_to_the_page_are_saved` | Deviation: `fuse_page_mkwrite` sends no request |
| `test_copy_sees_a_commit_without_another_call` | Deviation: `generic_copy_file_checks` shortens the copy to `i_size` |
| `test_mapping_sees_a_commit_without_another_call` | Deviation: a hit in the page cache sends no request |
| `test_large_read_returns_one_commit` | Deviation: `fuse_direct_io` splits the call |
| `test_hidden_append_skips_a_hole[unidentified]` | Deviation: `fuse_write_flags` omits `RWF_APPEND` |
| `test_lock_on_a_directory_excludes_another_machine` | Deviation: `fuse_dir_operations` has no lock methods |
| `test_working_directory_follows_a_move_by_another_machine` | Deviation: `getcwd` and `follow_dotdot` read the directory cache |
| `test_process_that_relies_on_a_lost_lock_cannot_overwrite` | Deviation: the process never touches the lock |
| `test_reader_outlives_the_lost_lock_of_another_process` | Specified behaviour; a choice, not a limit of the kernel |
| `test_syncfs_commits_the_writes` | Deviation up to Linux 7.3; see [fuse-kernel-connection](fuse-kernel-connection.md#syncfs) |
| `test_signal_ends_a_wait_for_the_inode_lock`, `test_signal_ends_a_wait_for_a_write_back` | Deviation: both waits are uninterruptible |
| `test_deadlock_of_record_locks_is_reported` | Deviation: a request does not tell `F_SETLKW` from `F_OFD_SETLKW`, and POSIX makes detection optional |
| `test_hdf5_job_ends_if_a_write_fails_during_its_close`, `test_collective_hdf5_write_above_a_quota_ends` | Limits of HDF5 and `ompio`. The tests now require that the job does not succeed. |

The deviations have their tests in `tests/applications/test_deviations.py`.

## Changed tests

| Test | Reason |
| --- | --- |
| `test_store_past_the_cached_size_is_reported` | The store is now saved (`test_store_past_the_former_size_is_saved[none]`). The error needs a lost lease, and has a test with one. |
| `test_earlier_local_extension_hides_no_lost_store`, `test_store_that_a_local_growth_erases_is_reported` | Renamed. The same calls now save the store. |
| `test_write_back_errors.py`, three checks in `scenarios/mappings.py` | Their files have a whole page, because a partial one is written back before the conflicting write. |
| `local_end_test.cpp` | Deleted with its class |
