# Spares kept too much room, and on several disks too little

**Found by** an independent tester, a model: finds 2 and 1 in [its report](reproducers/spares/FINDS.md). The test of find 1 showed the last row.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Idle open files gave other writers `ENOSPC` | A spare kept the sum of all its files | It keeps the largest sum by mirror, which is what one failure moves |
| `df` showed that space as available | It ignored the spares | It subtracts their room |
| After a mirror's failure, `close` timed out and the writes were lost | The room was spread over the spare's disks, but a replica lies on one | Each disk that gets new replicas keeps the largest one and its share of the rest; moves leave that free too |
| The same for a file with several stripes | The same | Each such disk keeps at least the largest replica, and grants half of the rest |
| `ENOSPC` before a file had 54 MiB, with 62 MiB free | New bytes count twice on the spare until a mirror confirms the size, and the write waited only for the spare's own reports | It waits for the mirrors' reports too |

**Cost.** A data server chooses the disk without knowing the replica's size, so a spare with four disks keeps four times its largest replica. `df` also subtracts
the unused grants of open files with one stripe. While others write, `ENOSPC` from a spare can take up to 3 s.
With several disks, a single file with the default striping takes half of the free space instead of two thirds, and `df` shows that.

**Remains.** `df` does not subtract the room for open files with several stripes. A server can put two large replacements on one disk that has room for one; this was not tested.

**Tests.** In `tests/cluster/test_spare_servers.py`: `test_idle_open_files_leave_room_for_other_writers`, `test_available_space_excludes_the_room_on_spares`,
`test_spare_with_several_disks_replaces_a_mirror` and `test_unreported_bytes_do_not_cause_an_early_refusal`.
