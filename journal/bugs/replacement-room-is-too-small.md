# The room for a replacement was too small

**Found by** independent testers, both models: find 1 in the report on spares ([spares](../reviews/spares.md)), and finds 3 and 4 in that on capacities ([capacities](../reviews/capacities.md)).

A file has uncommitted writes, other files fill the cluster, and one of its servers fails. No server can take the replica. Unless that server returns or space
is freed within `operation_timeout`, `close` gives `ETIMEDOUT` and the writes are lost.

| Case | Cause | Test |
| --- | --- | --- |
| Servers with several disks; shown at 60% of the capacity | The room is spread over the disks, but a replica lies on one | `test_spare_with_several_disks_replaces_a_mirror` |
| The same after a drain | Moves keep the room once per server too | `test_drain_leaves_one_disk_with_room_for_a_replacement` |
| Several files with few stripes, also on servers with one disk | A server keeps a share of its own replicas. With two stripes on three servers, it can keep half a replica per file and receive a whole one | `test_files_with_two_stripes_survive_a_server_failure_on_a_full_cluster` |
| One large server among small ones; found during the fix | The same, since the large server has more of the replicas | `test_file_that_fills_the_cluster_survives_the_largest_server` |

**Failed attempt.** Commit 7b74e4d kept room for the largest replica on each disk that could get one. That fixed the first case but not the second,
[refused writes and drains in plain use](room-on-each-disk-refuses-writes.md), and was reverted. With it, `disk_fuzzer.py` failed with 2 of 40 seeds.
Without it, 5 of seeds 2 to 9 failed, each with a copy that had filled its disk. Four of those five also failed on a2f51fa, before the attempt; placement is random.

**Fix for several disks.**
- A heartbeat's reply carries the reserve and its largest replica. `DiskRouter::reserve_space` assigns it to the emptiest disks in multiples of that replica.
  Grants, new replicas, drains and moves use only the rest of each disk. If no disk fits the replica, as for a large file that is reopened, other files are not blocked for it.
- An update carries the size of a copy, and `select_disk` chooses a disk that fits it beside the other copies. A WRITE or CONFIRM that overtakes the update waits up to 0.5 s for it; that race has no test of its own.
- A file gets no grant that would make a replica larger than the free space of the emptiest disk of one of its servers or spares.

**Fix for few stripes.** If a file's servers have different numbers of its replicas, `count_incoming_replicas` computes what each would get. A server with one replica of a file
rounds its share up to a whole one.

**What failed.** With only that, 2 of 8 runs with `--failover` timed out: replicas of different sizes left a remainder on each disk. `estimate_fragmented_bytes` adds it
(`test_replicas_of_different_sizes_fit_into_the_disks_of_a_spare`). Also, the reserve of a spare blocked its own replicas while other servers were empty, so six files with one stripe got
142 MiB instead of 200 to 244. A server that is short of space now passes its role as a spare on.

**Result.** `disk_fuzzer.py` failed with 4 of seeds 1 to 12 before. It now passes those, and seeds 101 to 112 with `--failover`.

**Cost.** Open files get `ENOSPC` earlier; closed files fill the cluster as before, within 4%. MiB until the first `ENOSPC`, from one run each:

| Cluster | Files | Before | After |
| --- | --- | --- | --- |
| 3 servers with 4 disks of 64 MiB | One | 238 | 178 |
| The same | Six, written in turn | 237 | 214 |
| 8 servers with 4 disks of 32 MiB | One | 371 | 225 |
| 5 servers with 3 disks of 48 MiB | One | 216 | 221 |
| Servers of 256, 64, 64 and 64 MiB | One | 120 | 90 |

A file with one replica per disk can take only half of each disk, since a replacement must fit beside it. A reopened file whose replicas fit no disk refuses writes.

**Fix for one large server.** The room sufficed exactly, but the planner chooses targets stripe by stripe, and could leave the last room on the last stripe's other mirror.
If a failed replica of a written file gets no target while others do, `FilePlanner::plan_file` now repeats the plan with that stripe first, and keeps the best result.
That is a search of at most 32 repetitions and 4,096 stripes, not an exact matching.

**Limits.** From the code, not reproduced: a file with over 64 stripes or 16 servers is presumed to spread evenly, and no server keeps more than the size of its own replicas.
With very unequal servers, that can be [too little](limits-of-space-grants.md).
