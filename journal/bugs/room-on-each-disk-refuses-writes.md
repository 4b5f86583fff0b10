# Replacement room on each disk refused writes and drains

**Found by** an independent tester, a model: finds 1, 2, 5 and 7 in its report ([capacities](../reviews/capacities.md)). All were regressions from commit 7b74e4d.

| Symptom | Test in `tests/cluster/test_disk_capacities.py` |
| --- | --- |
| Beside a large idle open file, a write waited for `operation_timeout` and got `ENOSPC`, with 112 MiB in `df` | `test_idle_large_file_leaves_room_for_other_writers` |
| A file with one stripe got `ENOSPC` on a cluster that was 6% full | `test_file_with_one_stripe_fits_into_a_nearly_empty_cluster` |
| With disks of different sizes, a file got 166 of the 299 MiB in `df` | `test_available_space_fits_on_disks_of_different_sizes` |
| Idle open files failed a drain on a cluster that was 38% full | `test_open_files_with_one_stripe_do_not_block_a_drain`; placement is random, and its script showed the bug in 2 of 9 runs |

**Cause.** A data server chooses a disk without knowing the replica's size. So each disk that could get a replica kept room for the largest open one,
and the fullest of those disks limited the server.

**Fix.** That part of the commit is reverted. A server keeps the room once, and each disk keeps its share.

**Cost.** The bug that it had fixed was open again until [another fix](replacement-room-is-too-small.md). That one needs a server's failure on a filled cluster; these showed in plain use.
