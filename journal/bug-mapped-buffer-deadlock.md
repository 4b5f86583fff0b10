# A buffer that mapped the same file deadlocked the library

- **Found by** an independent tester, a model. `leasefs_pwrite` from a mapping of the same file on a mount stalled until the lease ended.
- **Cause.** The page fault made the mount wait for this client's commit, while the copy held the runtime's lock or belonged to an admitted write call.
- **Fix.** Writes, appends and reads map their buffers on the calling thread first. Reads of a client that has never written skip that.
- **Cost.** One access per page, or one `madvise` for a piece of at least 1 MiB. Untouched memory of a read buffer faults twice. Not measured.
- **Test.** `test_buffer_may_map_the_same_file` in `tests/unit/api/test_process_scenarios.py`.
- **Remaining.** A page that is invalidated, reclaimed or under write-back during the call can still fault inside it. Only a second copy of
  every buffer would exclude that. `test_mapped_buffer_may_be_evicted_during_a_library_write` reproduces it, as an expected failure.
