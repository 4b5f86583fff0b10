# Partial checkpoints were read below `require_complete`

- **Found by** an independent tester, a model. Fortran's default `OPEN`, which is `O_RDWR`, read a marked file. So did `cp`, for one lease after the crash.
- **Cause.** Only a read-only open was checked, and only against states that were already set.
- **Fix.** [Each read is checked](../loss-rules.md#reads), after the file's writers have answered.
- **Tests.** `test_no_descriptor_reads_from_the_moment_of_a_crash`, `test_requeued_job_reads_back_only_what_it_has_written`.
