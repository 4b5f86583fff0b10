# A job that restarted within the lease could not rename its new file

- **Found by** an independent tester, a model. One of two appenders crashed, and the job restarted with `O_TRUNC`. At the expiry, the complete file got an unreported loss.
- **Cause.** A [writer without a segment](writers-without-segments.md) leaves a loss, but a truncate waited only for writers with one.
- **Fix.** A truncate to 0 first flushes such writers of other clients, so a crashed one is aborted before it. If the file is empty or has more than 16 writable handles,
  it flushes only those whose client is disconnected or has not renewed for a third of a lease.
- **Rejected.** Exempting those writers would miss their later stores into a mapping, which need no segment. Flushing all of them costs N * N / 2 callbacks if N ranks open with `O_TRUNC`.
- **Cost.** The truncate waits for a round trip to such a writer, and up to a lease for a stopped one, as for one with a segment. It visits each layout of the file once.
- **Remaining.** See [bug-truncate-before-missed-renewal.md](truncate-before-missed-renewal.md).
- **Tests.** `test_job_that_restarts_within_the_lease_replaces_its_file`, `test_truncate_ends_the_loss_of_an_unresponsive_writer`, `test_truncate_after_a_power_loss_ends_the_loss`.
- **Unexplained.** The paused case of the second test failed once in 27 runs, on an overloaded machine: the rename did not happen, and the test then suppressed its error.
  In 32 more runs under load, 28 of them with a pause of up to 6 s of servers or the second mount, no rename failed. In one, which paused all of them, the
  `open` after the truncate gave `ECONNABORTED` and the mount logged nothing; 8 of the runs repeated that case and passed.
