# A restore deleted the data of servers that started late

## Found

By an independent tester, a model. Half of the servers started after `repair_delay`. Files that had grown after the
backup had zeros, and `fsck` passed.

## Cause

A stripe at version 0 in the backup counted as empty. It got new replicas that were in sync at once, and the real ones
were deleted when they came.

## Fix

The inventory adopts a replica however late it comes. A file cannot be opened or truncated while as many failure domains
are unreported as it has mirrors, since they could hold every copy of a commit; the error names the servers, and `drain`
declares one lost.

Servers that joined after the backup are unknown, so a file can still change before its newest replica appears. The
versions at its first change are kept. A late replica beyond them is adopted if the two histories only committed to
different stripes. Otherwise its files are renamed and kept, and the file is incomplete until the owner accepts the
loss.

## What failed

[Storing the list of servers](restore-skips-added-servers.md) on the data servers only narrows the gap: a server that failed before another joined
knows nothing of it. If one backup is restored twice, and a disk has missed the first restore, two lost histories meet,
and the higher version wins.

## Cost

After a restore with two dead servers, files wait until the operator drains them. One dead server has that effect only
on files with one mirror.

## Test

`tests/cluster/test_restore.py`: `test_file_waits_for_servers_that_start_after_the_repair_delay`,
`test_replicas_that_appear_after_a_change`, `test_drain_declares_a_server_lost_after_a_restore`.
