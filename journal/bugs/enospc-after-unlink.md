# A write right after a removal gave `ENOSPC`

**Found by** `test_write_fails_and_earlier_writes_are_saved`, which failed in 2 of 100 runs on 8280f62 with 16 at a time.

**First cause.** The test reads a file and removes it. The kernel releases a handle only after `close` has returned, so the file could still
exist when the next write asked for space. Quotas already waited for such files; the space grants did not.

**Second cause.** A new file was placed by the free space from before the removal. This remained in 1 of 240 runs of that test, and in 1 of 75 of the test below, where
the layout was recorded: two servers had 1.4 MiB left and two 0.15 MiB, so the first two got most of the stripes. The file later moved as a whole to the other two, and
failed there with 35 MiB free on a server that it had left. A server with under 5% of the mean got no stripes at all, and if too many had no space, the create itself failed.
A truncation had the same effects.

**Fix.** A request that lacks space waits for the files that were unlinked before it, and then for a new reclamation. Later removals do not prolong the wait.
`RemovalTracker` estimates what each server is about to free, and the placement adds that to the reported space, without waiting. Only a server that reports itself full
makes a create wait, and only if the create would fail otherwise or the server expects half of the others' mean free space. So small removals do not stall a cluster with one full server.

**What failed.** Waiting only while the full servers expect more than all others have: 2 of 20 runs then left the last server out.

**Cost.** If a file that is really in use has just been removed, `ENOSPC` comes up to 3 s later for a write, and up to 5 s later for a create; further removals prolong the latter.
An unlink and a deletion take another pass over the file's stripes with data.

**Limits.** The estimate covers committed bytes, and a failover discards it. A file that was created before the removal keeps its placement until a server is full.

**Tests.** `test_write_waits_for_the_release_of_a_removed_file` in `tests/applications/test_full_cluster.py` for the first cause. `RemovalTest` in
`tests/simulation/scenarios/space_test.cpp` for the second: without the fix, five of its cases failed with each of ten seeds; the sixth bounds the wait.
