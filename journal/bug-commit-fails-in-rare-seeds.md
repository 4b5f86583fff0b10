# Two space scenarios lose returned writes with rare seeds (open)

**Found by** a model that ran each space scenario with 60 seeds in place of 8.

| Scenario | Seed | Result |
| --- | --- | --- |
| `FilesLeaveServersWithSmallDisks` | 51 | `close` gives `ENOSPC` |
| `DrainLeavesRoomToReplaceServer` | 39 | `close` has not returned after 30 s |

Both show with and without the [spare servers](bug-one-stripe-file-has-no-replacement.md). The causes are unknown, and no fix was tried.

**Tests.** `KnownSpaceIssueTest` and `KnownDrainIssueTest` in `tests/simulation/scenarios/space_test.cpp` assert those results. Any change of the
simulated timing can make them fail although the bugs remain; search the seeds again then.
