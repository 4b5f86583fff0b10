# The last mapped page: stores vanished, and zeros replaced saved bytes

An independent tester, a model, found the first three in [the fix for stores past the cached size](bug-discarded-stores.md#past-the-cached-size).
I found the fourth while looking for their twins. None needs a fault. The tests are in `tests/applications/test_mapped_stores.py`.

## Stores of zeros vanished

A write-back that overlaps a local extension ends at the old size, and the kernel may zero the rest of the cached page. The mount ignored all zeros
in that range for as long as the page stayed cached, so `msync` confirmed a store of zeros and saved nothing.

It now ignores a zero only at a byte where the file had another value at that write-back, and only until a write-back shows another value there. A hole
has no such byte. If there is one, the mount also drops the page in the background, so that the mapping shows the file again. Until then a
store of zero to such a byte cannot be told from the kernel's, and is lost without an error.
`test_zero_over_saved_bytes_after_a_write_back_beside_an_extension` reproduces that, as an expected failure.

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

What remains: another machine commits into that page during the resize, and the page is first read between the mount's reply and the kernel's use of it.
`test_local_growth_keeps_a_concurrent_commit_of_another_machine` runs those three calls concurrently, but has not reproduced it.

Tests: `test_local_growth_keeps_the_bytes_of_another_machine`, `test_store_that_a_local_growth_erases_is_reported`.
