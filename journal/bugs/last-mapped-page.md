# The last mapped page: stores vanished, and zeros replaced saved bytes

[A pin of the size](../mapped-last-page.md) has since replaced the mechanisms below, and closed the last case.

An independent tester, a model, found the first three in [the fix for stores past the cached size](discarded-stores.md#past-the-cached-size).
I found the fourth while looking for their twins. None needs a fault. The tests are in `tests/applications/test_mapped_stores.py`.

## Stores of zeros vanished

A write-back that overlaps a local extension ends at the old size, and the kernel may zero the rest of the cached page. The mount ignored all zeros
in that range for as long as the page stayed cached, so `msync` confirmed a store of zeros and saved nothing.

It now ignores a zero only at a byte where the file had another value at that write-back, and only until a write-back shows another value there. A hole
has no such byte. If there is one, the mount also drops the page in the background, so that the mapping shows the file again.

Test: `test_zeros_are_saved_after_a_write_back_beside_an_extension`.

## A store vanished below an earlier local write

"A local call is extending the file" was a high-water mark that only a local truncate lowered. After another machine's truncate it hid the
loss of a store. `LocalEnd` now counts running requests and successful replies, and every smaller size that the mount gives the kernel lowers it.

Test: `test_earlier_local_extension_hides_no_lost_store`.

## `EIO` for the first store under a lock

A bounded lock, or a `read`, updated the cached size only if the file had cached pages. FUSE does not report `mmap`, so a mapping without an access did
not count. The write-back then ended at the old size, and marked another machine's record as lost.

Both now update the size of every file that is open with `O_RDWR`. That costs 2 to 4 requests if the size has changed, also for the locks
of ROMIO's data sieving.

Test: `test_call_before_the_first_access_updates_the_size`.

## `ftruncate` and `fallocate` zeroed another machine's bytes

When they grow a file, recent kernels zero the cached page from the cached size on. If another machine had appended there, the next write-back took
the zeros for stores and replaced its saved bytes, with no error.

During a resize the kernel accepts no other size, and a truncate blocks write-backs, so the mount cannot prevent the zeroing. It now reads the kernel's size
before the resize. If that is below the file's, a write-back of that page ends there, saves the stores before it and reports the rest as lost, like any
write-back at an outdated size. `fallocate` drops the pages first, because the kernel would keep the zeroed one. That costs one request for a file with
cached pages, two for `fallocate`, and a probe if the size is outdated.

I first sent a `FUSE_NOTIFY_STORE` of no bytes, to raise the kernel's size without touching a page. `fuse_write_update_attr` ignores that, and a store of one byte
would replace a program's store.

Tests: `test_local_growth_keeps_the_bytes_of_another_machine`, `test_store_that_a_local_growth_erases_is_reported`.

## A local extension hid the loss of valid stores

Another machine had extended the file within the page, and a write-back overlapped a local `pwrite` further on. `msync` succeeded, and stores into the other machine's
range were gone. It was known for stores of zero; a variant of that test lost any value.

The mount presumed that no store is valid past the cached size while a local call extends the file. That holds only if the file ended there before the call. The write-back now reports
the rest of the page as lost, as it does without the local call, in each of these cases:

- The bytes between the cached size and the local write are not all zero.
- The file was longer before the write. A write that skips a range asks for the size first, if the file has cached pages and is open with `O_RDWR`. That costs one request.
- An append has landed past the cached size.

Tests: `test_zero_over_saved_bytes_after_a_write_back_beside_an_extension`, `test_store_before_a_local_extension_is_saved_or_reported`.

## A page that was first read during a growth was zeroed

The read waited for the resize and returned another machine's bytes, which the kernel then zeroed (`truncate_pagecache_range` in `fuse_do_setattr` and `fuse_file_fallocate`).
The next write-back saved the zeros. The other machine's commit need not be concurrent.

A page read now records the other machine's nonzero bytes past the cached size, or within a growth that may be unfinished. If a write-back shows a zero at one, the mount cannot tell who stored it,
and reports the rest of the page as lost. The page is locked during its read, so a thread that has yet to zero it sleeps in its system call, which `/proc` shows. For a caller that
the mount may not trace, a resize counts as unfinished for a second.

| Rejected | Why |
| --- | --- |
| A barrier, to prove that the growth has ended | Zeros that were stored after a finished growth got `EIO`. Presumably the barrier's lookup invalidates the pages, and so waits for the read |
| Fail the read, so that the kernel repeats it | The second read can still precede the zeroing. Not built |

Cost: a read of `/proc` for a growth from an unaligned size of a file that is open with `O_RDWR`, and a probe for its resize if the cached size is uncertain. A read of that page can wait a second
if another machine has written into it and the resizing thread never sleeps.

Tests: `test_first_store_during_a_growth_keeps_the_bytes_of_another_machine`, `test_zeros_are_saved_after_a_finished_growth`, `test_local_growth_keeps_a_concurrent_commit_of_another_machine`.

## A local call that was still waiting hid the loss

I found these by reading, and reproduced them with 20 ms of delay on each reply. `msync` succeeded, and a store into zeros that another machine had added was gone.

- A write counted as a local extension from the start of its request, so also while it waited for the size, a layout or its append offset. It now counts from the moment at which
  the client admits it (`ExtensionRecorder`). A size that the client knows then, and that no local call explains, is another machine's. Each step of a `copy_file_range` counts until the next begins.
- A growth of a file without cached pages did not ask for the size. It now does, and if the file was longer, a page that is read before the call ends has an erased tail.

Cost: one request for a growth from an unaligned size of a file that is open with `O_RDWR`.

Test: `test_store_during_a_slow_extension_is_saved_or_reported`.

## Two machines extend the page at once

A store into another machine's zeros past the cached size is still lost without an error if the store precedes the end of a local extension, and:

- the zeros were added during that call, after the metadata server's last reply with the size; or
- from reading, without a test: the page is first read during the call, and either a write takes effect first under a layout that is older than the zeros, or the mount may not trace the caller of a growth.

The mount would need the size that its own commit or resize has replaced, which no reply has. I did not build the alternative, to report a loss whenever another machine can write: it would
mark intact shared files as incomplete.

Test, expected to fail: `test_store_during_extensions_by_two_machines_is_saved_or_reported`. It depends on timing, so the marker is not strict.
