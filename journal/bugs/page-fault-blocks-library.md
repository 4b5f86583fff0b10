# A page fault of a mapped buffer blocked the library's `mmap`

- **Found by** `test_buffer_may_be_evicted_during_a_call`, which failed once at a load of 100: a library write from a mapping of a file that the client writes stalled until the lease ended.
- **Cause.** Kernel stacks show the calling thread in `madvise(MADV_POPULATE_READ)`, waiting for a page, and a library thread waiting for the address space's lock in `mmap`, `munmap` or `mprotect`.
  The mount reads that page only after the library has answered LAYOUTFLUSH. A first fault releases the lock before it waits; we infer that the stall is the repeated fault after an eviction, which does not.
- **Tried.** An allocation at the start of each thread, so that its malloc arena exists. The I/O threads then blocked instead: 18 of 2,211 processes stalled, against 7 of 590 before.
- **Fix.** `prefault_buffer` reads one byte of each page, as it did for buffers below 1 MiB. None of 1,654 processes stalled.
- **Cost.** One access per page in place of one system call per buffer. It is part of the [library's figures](../fix-costs.md#the-library).
- **Test.** `test_first_commit_needs_no_lock_of_a_waiting_page_fault`, in the soak tests, because it needs hundreds of processes.
- **Remaining.** The kernel can also repeat an ordinary fault with that lock held, inside or outside a library call. No run has shown it.
