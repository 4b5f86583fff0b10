# A buffer that mapped the same file deadlocked the library

- **Found by** an independent tester, a model. `leasefs_pwrite` from a mapping of the same file on a mount stalled until the lease ended.
- **Cause.** The page fault made the mount wait for this client's commit, while the copy held the runtime's lock or belonged to an admitted write call.
- **Fix.** Writes, appends and reads map their buffers on the calling thread first. Reads of a client that has never written skip that.
- **Cost.** One access per page, or one `madvise` for a piece of at least 1 MiB. Untouched memory of a read buffer faults twice. Not measured.
- **Test.** `test_buffer_may_map_the_same_file` in `tests/unit/api/test_process_scenarios.py`.

## A page that was evicted during the call

- **Cause.** It faulted again inside the call.
- **Fix.** A call asks the kernel which file each buffer maps (`PROCMAP_QUERY`). If the client has that file open for writing, the call uses a temporary buffer, which the calling thread copies outside it.
- **Cost.** One descriptor per client, and one `ioctl` for each mapping that a call's buffers touch: 0.7 µs in a loop on a loaded machine, not measured through the library.
  The first 4 KiB of a write are always copied instead.
- **Tests.** `test_mapped_buffer_may_be_evicted_during_a_library_write`. `test_buffer_may_be_evicted_during_a_call` checks the bytes of appends and short reads; it did not deadlock before the fix.
- **Remaining.** Kernels before 6.11 lack that `ioctl`. A call replaces at most 256 MiB, because a copy of a larger mapping could exhaust the memory. Both still only prefault.

## A failed allocation of the temporary buffer

- **Found by** an independent tester, a model, in the code. If `malloc` failed, the call used the mapping itself, and so could deadlock again.
- **Fix.** The call returns `ENOMEM` and has no effect.
- **Test.** `test_failed_allocation_returns_enomem`. Without the fix, its read used the mapping, and its writes aborted the process in `BufferPool`.
- **Remaining.** A failed `mmap` in `BufferPool` still aborts the process, whatever the caller's buffer maps.
