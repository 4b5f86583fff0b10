# An untraced rank's own append gets SIGBUS after a lost write

- **Found by** an independent tester, a model, as a regression from 6015485. A rank has loaded ompio and appends to a log, and the mount may not trace it. A pause of the mount loses a line. The next append raises `SIGBUS`; at 0ba6e3f it returns an error, and the job exits with 0.
- **Cause.** `record_write_result()` signaled for every `kDataLost`, without the check of `O_APPEND` in `find_write_origin()`. ompio never uses that flag.
- **Fix.** That path checks the flag too.
- **Cost.** None.
- **Test.** `test_append_of_a_rank_after_a_lost_write_raises_no_signal`.
