# Silent clients and hard mounts

The reviewer is a model that did not write the change (04637d04, 0a7c7fa6 and their tests). All runs used real processes on one machine, a lease of 2 s and an
`eviction_timeout` of 120 s, with and without `trust_clock`.

## Find

A silent mount's read-only descriptor gives `ESTALE` if the metadata server fails over during the silence, and the file is removed after grace. The new term does not
know the mount's soft layouts, and retains removed files only during grace, which a silent client no longer prolongs. No wrong byte is read.
Retaining them until every client has reconnected would fix it, but one dead client would then hold the space of all removed files for 120 s.
Test: `test_silent_reader_keeps_a_removed_file`.

## What held

| While a mount was silent | Result |
| --- | --- |
| Another overwrote its uncommitted bytes, before and after a failover | The later writes won, and its commit succeeded |
| With 12 MiB uncommitted: a drain, a wiped disk, a rebalance, ten failovers, a restart of every node | Its commit succeeded, and the bytes were read without each server in turn |
| Another truncated and rewrote the file, appended, or took its lock after a failover | It got `EIO`, and changed nothing afterwards |
| Its file was renamed over a good one | Refused |
| A file that it read was overwritten, or removed without a failover | It read the new bytes, or the removed file |

Two histories of 170 s had six processes on three mounts: a counter under `flock`, appends, overwrites of one shared record and of private files, and reads.
They recorded 7,375 operations and 54 faults: 27 pauses of a mount, of which 10 with a killed server, 13 kills of every node, 6 of every data server, and 8 recalls.
A separate checker found no lost or repeated increment or append, no stale or torn read, and no write out of order. Ten operations gave `EIO`; the logs
show evictions of paused mounts.

Not tried: partitions, mapped files, quotas, full clusters, and more than three mounts.

## Changed tests

| Test | Verdict |
| --- | --- |
| The MPI tests during outages, the exits in `test_signals.py`, `CloseBehindAStalledBackgroundCommitWaitsForIt`, `test_lock_release.py` | The same outages; they now require success, which is stricter. The tests of failed reads use wiped disks. |
| `test_append_after_late_truncate.py` | A signal replaces the timeout, and the allowed contents are unchanged. The append no longer has to return while the other client is paused. |
| `SpaceOfCrashedClientReturns` | Looser: 23 s in place of 5. The write is now the conflict that waits one lease, as specified. |
| Random runs wait for `eviction_timeout` in place of the lease | Follows from the change; a part of the seeds keeps the old value |
