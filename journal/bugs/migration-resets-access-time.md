# `migrate` and `O_NOATIME` reset the age that `purge` uses

**Found by** an independent tester, a model. One `migrate -r` made every file of a tree new, also those that it skipped.

**Cause.** Every open for reading was a use, and so was its close.

**Fix.** A read-only OPEN can say that it is none. A mount neither prefetches, defers nor caches such an open, so that no ordinary read goes unrecorded.

**Cost.** An open with `O_NOATIME` always needs a request. Its close counts as a use after a failover, and so does an open for reading and writing.

**Tests.** `test_read_that_keeps_the_access_time_is_no_use`.
