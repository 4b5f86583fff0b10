# One lower bound for df and fallocate

## Problem

`df` showed up to 10% more than fitted on servers with unequal disks, and the whole cluster inside a directory with a quota. `fallocate -l 1P` succeeded.

## Options

| Option | Verdict |
| --- | --- |
| Delete the spares and the replacement reserves, and keep a fixed reserve per disk | Not built. A file that fills the cluster would then lose its uncommitted writes at one server's failure, which the tests of `space-grants` forbid. |
| Show only what fits until the first server is full | Not built. One server with 6% of the mean free space still gets stripes, so `df` would show 6% of the cluster. |
| Keep the prediction of moves, and presume the worst disk for each replica (chosen) | Below |

`CapacityModel` has what a server can grant now, and the prediction for `df` and `fallocate`, which take the servers of a new or of the given file. The ledger, the
spares and the budget of drains remain separate.

## Measurements

Random clusters of 3 to 5 servers with 1 to 3 disks of 64 or 96 MiB. One file is written through a mount until `ENOSPC`. In MiB, one run each:

| Seed | Cluster | `df` before | Worst disk | And 2 MiB per disk | Written |
| --- | --- | --- | --- | --- | --- |
| 13 | Unequal servers | 161 | 145 | 144 | 154 to 155 |
| 20 | Disks of 96, 64 and 64 MiB | 331 | 291 | 281 | 301 to 302 |
| 23 | One mirror, unit of 64 KiB | 358 | 348 | 337 | 347 to 348 |
| 10 | One mirror, disks of 96 and 64 MiB | 565 | 402 | 401 | 566 to 574 |
| 7 | Unequal servers, unit of 8 MiB | 53 | 67 | 52 | 118 to 170 |

Before, 3 of 24 seeds showed too much; with the worst disk, one. The data server gives a disk up to its share of a file's replicas, rounded up, while the old estimate
presumed the best distribution. Seed 10 is the price: there the data server's choice was the best one.

A first margin counted only the other stripes of a call, and was 0 for the default stripe unit. Twelve disks of 24 MiB per server then refused the last round of stripes,
because a grant needs the call and its reserve on the fullest disk. The bound is tested, not proven: on 24 further seeds, which had no part in these choices, `df` showed
31 to 99% of what fitted, and never more.

## A write waited for ever

If only some replicas of a full server had a target, `Repair::reject_server` started their moves and dropped them again, 18 epochs per second. It compared the
server's rejection with a time from just before that, and so took it for an older, longer one; the simulator's clock does not advance within a call. A mount has no timeout, so the write never ended.
Besides that fix, a write now waits at most 20 s for a move that copies nothing, and then gets `ENOSPC`.

## Known issues and tests

| Row's test | Became |
| --- | --- |
| `test_available_space_with_one_mirror_fits` | Fixed; its mark is removed |
| `test_available_space_of_many_disks_fits_with_large_writes` | Fixed through mounts, where `df` exists; it now writes all of the space, not two thirds. The early `ENOSPC` of a large library call is still open, as `test_large_library_writes_get_the_available_space_of_many_disks`. |
| `test_df_shows_all_the_space_of_two_disks` | Still open, as `test_df_shows_nearly_all_the_space_of_several_disks`: `df` is a lower bound. |
| `test_fallocate_fails_or_reserves_the_space` | Specified: the range must fit now, and nothing is reserved. `test_space_queries.py` replaces it. |
| `test_file_with_one_stripe_survives_a_server_failure_on_a_full_cluster`, `test_write_that_returns_keeps_its_space_against_other_programs`, `test_file_at_70_percent_of_the_capacity_can_be_rewritten` | Still open; see [the entry](bugs/limits-of-space-grants.md) |

| Changed test | Reason |
| --- | --- |
| `test_default_file_gets_the_available_space`, `test_wide_file_gets_the_available_space` | The least `df` on two and four disks falls from 236 and 232 MiB to 232 and 224, by the margin. The wide file still writes 240 MiB, and the earlier limits are that expected failure. |
| `test_capacity_is_counted_once_and_can_be_filled` | `df` shows 113 of 128 MiB. The minimum of 120 MiB is now the expected failure `test_df_shows_nearly_all_the_space_of_unequal_disks`; as many bytes as before must fit. |
| `SpaceTest.SpaceOfCrashedClientReturns` | Its last write may take a lease and the reclamation longer: a silent client now keeps its space until a write has waited a lease for it |
