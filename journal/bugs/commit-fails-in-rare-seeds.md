# Copies took the space of returned writes

**Found by** a model that ran each space scenario with 60 seeds in place of 8. The third case was found by reading the code for the same mistake.

| Case | Result | Cause | Fix |
| --- | --- | --- | --- |
| `FilesLeaveServersWithSmallDisks`, seed 51 | `close` gave `ENOSPC` | The size that a server reported for a copy included queued appends, but its sample of the free space did not. It reported 5.9 MiB used and 6.0 MiB free of 8.2 MiB, and that space was granted. | Heartbeats carry `pending_bytes`, which the ledger charges like other unsampled bytes |
| `DrainLeavesRoomToReplaceServer`, seed 39 | `close` timed out after a server failure | The drain's budget ignored granted and unsampled bytes, the overhead of each copy, and stripe records, which are flushed a second after the commit. The servers ended with 2.7 to 2.9 MiB for a replacement of 3.0 MiB. | The budget counts all of them. If only grants prevent a move, they are recalled. |
| Writes during a drain | The same | Grants ignored the running copies of files without writers | The ledger tracks what the copies of drains and rebalances lack |

Subtracting the queued appends from the server's own free space was rejected: it would count those twice that the sample did see, and refuse granted WRITEs.
Charging the overhead of copies on top of the drain's reserve of 10% refused moves that fit exactly; it now adds only to the room for replacements.

**Cost.** `SpaceReport` has a new field; with a data server of an earlier release, the first case remains. A write into the last few blocks can wait a second longer for its `ENOSPC`.
On a nearly full cluster, a drain or rebalance makes writers ask for their grants more often.

**Limits.** A failover discards the ledger's record of running copies. Repairs of files without writers may still take the room for a replacement, which only a second failure needs.

**Tests.** `QueuedCopyTest`, `EarlyDrainTest` and `WritesDuringDrainKeepRoomToReplaceServer` in `tests/simulation/scenarios/space_test.cpp` fail without the fixes. The first two
depend on their seeds. `DrainRecallsGrantsOfIdleHandles` checks that idle grants do not block a drain.
