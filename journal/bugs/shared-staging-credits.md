# One process's stray store reordered the staged writes of another

An independent tester, a model, found it. A process under `leasefs run` closed a file and then zeroed a page that it still mapped. Another user's blocks then kept the earlier of two values, 198 of 200 times.
A second tester saw a mount run out of descriptors, with one for each open file.

## Cause

All rings of a layout shared one page of credits, whose counter also ordered their records. The mount kept that page in a memfd until the layout closed, even without `leasefs run`.

## Fix

Records are ordered by the time of their calls, and only equal times by the counter, which is now private to the mount. A process returns from its call only after the clock has advanced.
Each region has its own credits, after its ring. An authorization gives it a share, and the mount refills a stripe or the quota from the half that it has kept.

| Rejected | Why |
| --- | --- |
| Ordering each ring by itself | Ranks that overwrite each other's bytes after a barrier need an order across rings |
| Credits for each user | A user's faulty process would still admit the writes of the user's other jobs |
| Charging a whole ring to every stripe | 32 MiB of rings would need that much on each of 200 stripes |

## Tests

`test_stray_store_does_not_reorder_the_writes_of_another_process`, `test_later_staged_write_of_another_process_wins`, `RecordsOfAnotherProcessAreOrderedByTimeAlone` and
`test_idle_writer_is_committed_and_keeps_no_memory_of_the_mount`.
