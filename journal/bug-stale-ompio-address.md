# A rank's own pread or pwrite counted as a call of ompio (open)

- **Found by** an independent tester, a model, as a regression from 1c7499b. After an MPI-IO call, a rank called `pread` or `pwrite` on another file, from a function with an uninitialized buffer of 1,024 bytes. A read that timed out raised `SIGBUS`. A write that got `EDQUOT` made the intact file incomplete. The program checks both results.
- **Cause.** `find_call_origin` accepts any of the top 32 stack words that points into `mca_fbtl_posix.so`. Those words include the low end of the caller's buffer, which still has return addresses from the earlier call. With Open MPI 4.1.4, buffers of 896, 960 and 1,024 bytes showed it for writes, of 34 sizes that were tried.
- **Tests.** `test_failed_posix_read_of_a_rank_raises_no_signal`, `test_refused_posix_write_of_a_rank_has_no_effect`.
