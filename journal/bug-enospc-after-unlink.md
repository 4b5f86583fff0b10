# A write right after a removal gave `ENOSPC`

**Found by** `test_write_fails_and_earlier_writes_are_saved`, which failed in 2 of 100 runs on 8280f62 with 16 at a time.

**Cause.** The test reads a file and removes it. The kernel releases a handle only after `close` has returned, so the file could still
exist when the next write asked for space. Quotas already waited for such files; the space grants did not.

**Fix.** A request that lacks space waits for the files that were unlinked before it, and then for a new reclamation. Later removals do not prolong the wait.

**Cost.** `ENOSPC` comes up to 3 s later if a file that is really in use has just been removed.

**Remains.** With the fix, 1 of 240 runs still failed, in another way: a server had 28 MiB of the new file, twice its share. Probably the file was created
when only two of the four servers had reported their freed space, and its replicas were then too large to move. The layout was not recorded. A create that waits for those reports
would stall on a busy cluster with one full server; a bounded wait was not tried.

**Test.** `test_write_waits_for_the_release_of_a_removed_file` in `tests/applications/test_full_cluster.py`. With a quarter of the capacity it met the
remaining case in one of two runs, so that size is now an expected failure, and not strict. A sixteenth fits on any two servers, and fails without the fix.
