# Replacement copies overfilled one disk, and the commit timed out

- **Found by** an independent tester, a model. A file with 256 stripes filled three servers with two disks of 64 MiB, and one server was killed. A target filled one disk
  while its other had 7 to 11 MiB free, so `close` gave `ETIMEDOUT` and lost 112 MiB of returned writes.
- **Cause.** The sample of a disk's free space omits appends that are not written yet, but the progress of the copies counts them as stored. In a trace, a disk reported 18.8 MB free
  with 8.3 MB left. The next copies were packed onto that disk. The first guess, an estimate that is too low for small replicas, was wrong: the traced ones were 2 to 7% too high.
- **Fix.** A new copy prefers a disk on which it fits beside the unsampled appends. The opposite error is gone too: the bytes copied since the last heartbeat counted twice.
- **Cost.** An update with a new copy recounts the unfinished copies of each disk whose usage has changed. Space grants are unchanged.
- **Test.** `test_small_replicas_that_fill_the_disks_survive_a_server_failure`. Its scenario failed in 3 of 8 runs without the fix, and in none of 16 with it.
