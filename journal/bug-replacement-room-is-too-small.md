# The room for a replacement can be too small (open)

**Found by** independent testers, both models: find 1 in the report on spares (`reproducers/spares/FINDS.md`), and finds 3 and 4 in that on capacities (`reproducers/capacities/FINDS.md`).

A file has uncommitted writes, other files fill the cluster, and one of its servers fails. No server can take the replica. Unless that server returns or space
is freed within `operation_timeout`, `close` gives `ETIMEDOUT` and the writes are lost.

| Case | Cause | Test, a strict expected failure |
| --- | --- | --- |
| Servers with several disks; shown at 60% of the capacity | The room is spread over the disks, but a replica lies on one | `test_spare_with_several_disks_replaces_a_mirror` |
| The same after a drain | Moves keep the room once per server too | `test_drain_leaves_one_disk_with_room_for_a_replacement` |
| Several files with few stripes, also on servers with one disk | A server keeps a share of its own replicas. With two stripes on three servers, it can keep half a replica per file and receive a whole one | `test_files_with_two_stripes_survive_a_server_failure_on_a_full_cluster` |

**Failed attempt.** Commit 7b74e4d kept room for the largest replica on each disk that could get one. That fixed the first case but not the second,
[refused writes and drains in plain use](bug-room-on-each-disk-refuses-writes.md), and was reverted. With it, `disk_fuzzer.py` failed with 2 of 40 seeds.
Without it, 5 of seeds 2 to 9 failed, each with a copy that had filled its disk. Four of those five also failed on a2f51fa, before the attempt; placement is random.

**Not tried.** For the first two cases, a copy could carry its size, so that `DiskRouter::select_disk` chooses a disk that fits. One disk would then keep the room,
and grants, new replicas and moves would all have to leave it free. For the third, a server could keep the largest sum by failed server, as a spare does.
That doubles the room in this case, and so lowers what users can store while such files are open.
