# A process that resumed counted as a mirror of files that it lacked

## Found

By three independent testers, models. A data server was paused during a restore, or while another process had its name.
Afterwards it was up, `degraded_stripe_count` was 0, and the loss of one other disk lost files. Likewise, a removed
server joined again when one of its disks was unmounted, and an old machine took its name from its replacement after a
failover.

## Cause

The metadata server sent a listing only if the process asked, which it does once. It recognized a removed process by a
boot id that changes with the disks, and took any disk of the cluster for a restart of the name's owner.

## Fix

A process that would get a new incarnation without a listing is refused until it is restarted. So is a removed one that
has applied an update. While the owner of a name is connecting, only its address or its directories may take the name.

## What failed

A forced listing is not enough after a restore: the process still has assignments and queued records of the lost history
in memory.

At first only the address counted. Servers that had been given new addresses were then marked down before they could register, which
`test_strided_overload_is_sent_once_and_fails_no_server` showed in each run. Next, the boot id with which the directories had joined counted.
An independent tester, a model, showed that an old copy of them has it too. Now the boot id of their last registration counts,
[in the same directory only](snapshot-takes-server-name.md).

## Cost

A server that restarts at another address during a failover waits up to four seconds if it last ran an earlier release, or had registered less than a second before it stopped.

## Test

`tests/cluster/test_restore.py`: `test_server_that_was_paused_during_a_restore_is_no_mirror`. `tests/cluster/test_copied_data_directory.py`.
`tests/unit/metadata/placement/placement_safety_test.cpp`: `ReplacedProcessNeverGetsItsNameBack`,
`OldMachineDoesNotOvertakeItsReplacementAfterAFailover`, `RemovedProcessStaysRemovedAfterAChangeOfDisks`.
