# Review of the changed tests and promises of the new write path

The reviewer is a model that wrote none of these changes. It read the difference between commits 6dcdf17 and 58170176, and ran five scenarios. Everything else here comes from reading.
It found no way to lose saved data or to return a wrong answer.

## Tests that check less than before

| Test | What is no longer checked | Verdict |
| --- | --- | --- |
| `ReadsAreHedged` | Independent draws, changed after a failure at 9.05 ms against the limit of 9 | Accepted. The limit, the read count and the hedging rule are unchanged. The means are now 7.2, 5.6 and 5.0 ms; [earlier](../degraded-servers.md) they were 4.8 to 6.9. The allowance of early hedges is 8 + 200 / 8 = 33, which equals the slow server's share of 200 / 6. So a larger share probably caused the failure, and that case now has no test. |
| `FenceChecker` | A client's recall no longer covers a soft layout that its CONNECT has omitted | Right for a closed layout, but the checker takes the client's word. It would miss a client that omits an open one. It should report a later refresh or CONNECT that names such a layout. |
| `test_mpi_read_after_a_forced_unmount_is_correct_or_fails[ompio]` | The result of a read after the abort | It was an expected failure, and now requires termination. The wrong read remains possible for about 0.1 s. It is listed as a deviation and no longer as a known issue, and has no test. |
| `test_shared_pointers_preallocation_and_atomic_mode` | A collective preallocation with `ompio`. With both libraries, reads after the preallocation without an `MPI_File_sync`. | Accepted; the new size is checked in addition. The race in Open MPI was not reproduced for this review. |
| `SlowDiskTest` | A backlog of 10 MiB, and a copy of 1 MiB per step as an excuse | They are now 40 and 3 MiB, which both favour the expected results. The second follows from the new rule. Whether the first is necessary was not established. |
| `FilesLeaveAServerThatPausesRepeatedly` | That the files leave | Accepted. The limit is 5 s stricter, and `ServerThatPausesRepeatedlyLosesReplicas` checks the move. Both pass. |
| `test_concurrent_handles_must_commit_every_row[abort]` | Rows that the aborted handle wrote before the others' closes | Accepted: a shared commit saves those, as the library's page says. |

## Tests that are as strict or stricter

- `test_failover.py` keeps its layout counts and assertions, on more files. `test_truncate_after_a_power_loss_ends_the_loss` keeps its number of layouts.
- The Spin models and the history rules changed only in comments. The replica checker and the frame monitor check each part of a WRITE as they checked a WRITE.
- The only deleted file, `reservation_queue_test.cpp`, has successors for both tests.
- The simulator's workload draws more, so each seed is now another run.
- The simulated disk aligns buffers in place of asserting their alignment, as the real one now does.
- There are three new expected failures, all listed as known issues: `test_rewrite_must_reach_the_end_of_unsent_writes`, `test_restriction_of_a_directory_is_not_undone` and
  `test_stripe_that_was_rolled_back_to_the_backup_is_unreadable`. They concern loss states and restores, not the speed changes.

## Promises

The rows of the promise tables are unchanged apart from links and order. The time bound in a READ's reply is gone from the protocol, the client and the server, and `test_trusted_clocks.py` is as before.
The design page still described it, which has been corrected. [The review of prefetching](prefetching.md) predates the removal, and `tests/durations.json` has the test's interim name.

Two behaviours are worse, and documented: a file with one mirror no longer leaves a slow server, and intercepted writes succeed for up to 50 ms after a mount's crash, before `close` fails.

## Code

| Read | Question | Finding |
| --- | --- | --- |
| `WriteService`, `PartWriter` | Can a fence come between a part's admission and its guard? | No: nothing suspends between them, and tickets are admitted after the hold and again after a wait for an update. |
| The same | Can a part be acknowledged before it is durable, or without the clock check? | No: a duplicate waits for the running append, and each admitted ticket's term gets a query that starts after the admission. |
| `WriteQueue`, `DataServerLink` | Can an outcome reach the wrong part? | No: no part joins after the WRITE has left, cancelled slots are mapped, and part indexes are checked. |
| `OpenPathService` | Can a rename between the open and the lookup give a descriptor of another file? Is confinement skipped? | No: the client takes the layout by file id, layout id and credentials. The bases are checked as for OPEN. |
| `SlowServerDetector`, `FilePlanner` | Can a move retire the last replica in sync? | No: `may_retire` is unchanged, and a slow replica stays while a writable peer is not up. |
| `DataServers::check_scheme` | Is erasure coding refused without `LEASEFS_TEST_ERASURE_CODING`? | Yes: for a new file, also by inheritance, for a new directory and for the striping attribute. Files that were created with the variable stay writable without it, and a restore can rebuild them. |

**Suspected, not reproduced.** `WriteQueue` limits a WRITE by its payload and to 255 parts, but not by its descriptors. A batch of lost writes has a payload of one byte and up to 16,384 entries. About a hundred of those
for one server, or 255 compressed batches of tiny extents, could exceed the body limit of 32 MiB. The call would then fail with an error.

Not read: the staging buffers, interception, the log's encoding and the data side of erasure coding.
