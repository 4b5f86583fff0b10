# Spares kept too much room

**Found by** an independent tester, a model: find 2 in its report ([spares](../reviews/spares.md)). The test of its find 1, which was [fixed later](replacement-room-is-too-small.md), showed the last row.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Idle open files gave other writers `ENOSPC` | A spare kept the sum of all its files | It keeps the largest sum by mirror, which is what one failure moves |
| `df` showed that space as available | It ignored the spares | It subtracts their room |
| `ENOSPC` before a file had 54 MiB, with 62 MiB free | New bytes count twice on the spare until a mirror confirms the size, and the write waited only for the spare's own reports | It waits for the mirrors' reports too |

**Cost.** `df` also subtracts the unused grants of open files with one stripe. While others write, `ENOSPC` from a spare can take up to 3 s.

**Remains.** `df` does not subtract the room for open files with several stripes.

**Tests.** In `tests/cluster/test_spare_servers.py`: `test_idle_open_files_leave_room_for_other_writers`, `test_available_space_excludes_the_room_on_spares`
and `test_unreported_bytes_do_not_cause_an_early_refusal`.
