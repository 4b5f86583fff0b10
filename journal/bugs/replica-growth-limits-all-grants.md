# The growth limit of one replica bounded the grants of a whole server

- **Found by** an independent tester, a model. On 4 servers with 2 disks of 128 MiB, a file with 256 stripes got `ENOSPC` at 216 MiB, while `df` showed 247 MiB.
  On empty disks, a write to a wide file waited for the lease of a stopped client that had only other files open. No release has the bug.
- **Cause.** The [fix for small disks](small-disk-counts-as-reserve.md) divided the disks among the replicas that a server receives at a failure.
  That growth of each replica was compared with the grants of all stripes and files.
- **Fix.** `compute_max_growth_bytes` returns the larger of that limit and a second one, which does not divide by the replica count: replicas always fit
  if the free space exceeds their sum by the largest replica for each disk but one.
- **Rejected.** Multiplying the limit by the replica count presumes even growth, but a grant can go to a single stripe.
- **Cost.** None. The limit still reaches 0 at the same size.
- **Tests.** `tests/cluster/test_wide_file_space.py`. Four cases failed without the fix.
