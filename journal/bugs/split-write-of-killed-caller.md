# The rest of a killed process's write extended the next job's file

**Found by** an independent tester, a model. `dd` blocked in a write while its mount was cut off from the data servers, and was killed. The next
job rewrote the file on another mount, with `O_TRUNC`. In 6 of 10 rounds its 23 bytes were followed by zeros and bytes of the dead job.

**Cause.** The truncate's recall split the write call. The rest got the layout again after the truncate, and the call's precondition, which
fails for an abandoned request, was checked only at its first byte.

**Fix.** `Writer::run_call` checks the precondition at every admission. Copies and the write-back of mapped pages take the same path.

**Cost.** A write that has given `ETIMEDOUT`, or whose caller was killed, may take effect only in part.

**Test.** `test_split_write_spares_the_next_job`.
