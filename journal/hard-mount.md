# A mount waits through outages

## Problem

A call on a mount failed after `operation_timeout` without progress, and a commit that failed lost its writes. Open MPI, netCDF and gfortran ignore such errors.
An outage also left no trace on the client: with all metadata servers stopped for 150 s, the log of a mount stayed empty.

## Decision

With `waits_through_outages`, a call that times out is repeated, under the same request id. It replaces the rule by which a background commit outlasted the timeout only
while no caller waited. Errors that a server has decided are unchanged: lost data, no space, a quota, an ended lease.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Which calls wait? | All | Only reads, writes and commits: a checkpoint also opens and renames, and the kernel sends lookups within other calls. |
| How does the daemon end during an outage? | Its shutdown clears the option, also for running calls | An infinite timeout, which nothing could shorten afterwards |
| The library | Keeps `operation_timeout` | Its callers get each error, and have no signal that ends a call. |

`WaitLog` names the server and the latest reason after 5 s, and then every 10 s.

**Wrong guess.** Every wait that is no outage seemed to have its own error. But a commit whose mirror could not be copied from a full source had relied on the timeout, and now waited for good
(seed 297 of the simulator). It counts as a lack of space, like one with a full target. A commit to a stripe that all mirrors had lost waited for good too. The metadata server
now tells that state, in which all servers are up and no replica is in sync or advances, and the client gives `EIO` once it has lasted for `operation_timeout`.

**Costs.** A read of data whose servers are all gone waits until they return, even if with empty disks. A process that exits with status 0 waits for its commits, and the kernel
discards its signals meanwhile. Waits for the kernel's inode lock and for a write-back, which no signal ends, last as long as the outage.

## Tests

`hard_mount_test.cpp`, `test_outages.py`, and a history under outages of the network and of all servers. A third of the simulator's random runs have the option.

| Changed | Reason |
| --- | --- |
| `CloseBehindAStalledBackgroundCommitTimesOut` | The same held commit; the close must wait and succeed |
| `test_successful_exit_waits_until_its_lost_writes_are_marked`, `test_successful_exit_without_a_metadata_server_ends_after_two_timeouts` | The same pauses, in `test_successful_exit_waits_until_its_writes_are_saved` |
| `test_repeated_unlock_releases_the_lock`, `test_lock_of_a_process_that_exits_during_an_outage_ends` | The same outage; the unlock and the exit wait for its end |
| `test_append_after_late_truncate.py` | A signal ends the truncate. `TimedOutTruncatePrecedesALaterAppendOrHasNoEffect` has the timeout, for the library. |
| `test_mpi_call_during_an_outage_succeeds_or_fails_the_job`, `test_write_during_an_outage_blocks_the_rotation_unless_it_is_repeated` | The same outage; the call must succeed |
| Three tests of a rank's failed read | The read fails because the disks were wiped, since an outage fails none |
