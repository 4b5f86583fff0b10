# The space that `df` showed did not fit into one file

**Found by.** An independent tester, a model.

**Symptom.** On an empty cluster of equal servers, `ENOSPC` came 1 to 3% early.

**Cause.** `df` showed exactly two thirds of the free space, and so omitted three overheads.

| Overhead | Size |
| --- | --- |
| Batch headers and records | 1/128, as in the estimate for a drain |
| The margin of the replacement reserve | 1/32. That is exact for a disk that holds only the reserve, and an upper bound otherwise |
| The first stripe is ahead of the others | Each replica is rounded down to whole stripe units |

**Fix.** `limit_file_size` subtracts them. On seven clusters of 2 to 8 servers, `df` then showed 95 to 100% of what fitted.

**Cost.** `df` shows up to 4% less, and up to one stripe unit less for each stripe. Small or scattered writes have more overhead than it presumes.

**Tests.** `test_available_space_of_equal_servers_fits_into_one_file` and `test_available_space_of_an_empty_cluster_fits`.
`test_wide_file_gets_the_available_space` had required `df` to show over 240 MiB where 237 MiB fit. It now requires over 230 MiB, and still writes 240 MiB to its wide file.

**Still open.** On unequal disks it shows up to 70% less; see [capacity-model](../capacity-model.md).
