# A rank's own pread or pwrite counted as a call of ompio (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model, as a regression from 1c7499b. After an MPI-IO call, a rank called `pread` or `pwrite` on another file, from a function with an uninitialized buffer of 1,024 bytes. A read that timed out raised `SIGBUS`. A write that got `EDQUOT` made the intact file incomplete. The program checks both results.
- **Cause.** `find_call_origin` accepts any of the top 32 stack words that points into `mca_fbtl_posix.so`. Those words include the low end of the caller's buffer, which still has return addresses from the earlier call. With Open MPI 4.1.4, buffers of 896, 960 and 1,024 bytes showed it for writes, of 34 sizes that were tried.
- **Fix.** If the stack has such an address, the mount looks for the return address of the C library's wrapper: the first word that follows a call whose PLT entry leads to the function with the thread's program counter. That word decides.
- **Rejected.** The first address in any code outside the C library. The wrapper's frame has an uninitialized word, and an interposed profiler would hide ompio, so failed writes could go unmarked.
- **Cost.** A few reads of the caller's memory after a failed call.
- **What remains.** Without such a word, any address of ompio still counts: on other processors than x86-64, in a [library](ompio-interposer.md), after a tail call or a call without the PLT, and with a C library whose wrapper makes the system call in another function.
- **Tests.** `test_failed_posix_read_of_a_rank_raises_no_signal`, `test_refused_posix_write_of_a_rank_has_no_effect`. Expected to fail: `test_refused_posix_write_of_a_library_has_no_effect`.
