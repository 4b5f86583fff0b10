# A refused write of ompio through an interposer left no mark

- **Found by** an independent tester, a model. A preloaded library defines `pwrite` and calls `pwrite64`. Writes exceed a quota, each returns `MPI_SUCCESS`,
  the job exits with 0, and the file is not incomplete. b017dc9 marks it.
- **Cause.** Since 155ba92, `find_call_origin()` returns `kOther` if the wrapper's return address follows a call through the PLT and lies outside ompio. An interposer's does.
- **Fix.** Only a caller in the program's executable excludes ompio.
- **Cost.** A [stale address](stale-ompio-address.md) again counts for the `pread` and `pwrite` of a rank's libraries.
- **Test.** `test_refused_write_through_an_interposer_marks_the_file`, which fails without the fix.
