# A create gave `ENOSPC` just after a snapshot

**Found by** `test_growth_is_refused_while_everything_else_works`, in one of 18 runs. The namespace was below its limit, but etcd reported 51 of 64 MiB in use,
a second after a snapshot of 16 MiB.

**Cause.** One sample above 75% refused creates. Most likely that sample still counted replaced snapshots, whose pages etcd reports as free only after later writes.

**Fix.** Five samples in a row must be above the limit. The namespace's own limit applies at once, as before.

**Cost.** If other keys fill etcd, creates go on for about 5 s longer.

**Test.** Only that one, which shows the bug rarely. No test forces the peak.
