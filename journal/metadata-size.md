# Large metadata: etcd's quota, snapshots and trimming

All figures are from one machine that other builds loaded heavily.

## Problem

At its quota etcd refused every write, no MDS could renew its leader lease, and nothing named the cause. Well below that,
with a million files of 100 stripes, snapshots and trimming stalled requests for seconds and ended terms.

## The limit

| Option | Verdict |
| --- | --- |
| etcd's measured use | It swings severalfold between snapshots, and deletions raise it. Kept as a second guard, at 75%. |
| The size of the last snapshot | Late in both directions |
| An estimate that each mutation updates (chosen) | The same on every server; a deletion makes room at once. It gave 31.3 MiB for a backup of 22.7 MiB. |

The limit is an eighth of the quota, and a snapshot is due after a 32nd at the latest. Before, the interval grew with the
snapshot, so etcd could need ten times the state. The MDS reads the quota from etcd's `/metrics`, since version 3.4 reports
it nowhere else and a second setting could disagree. With a quota of 256 MiB, creation stopped at 46,081 inodes, with a
database of 49 MiB.

## The alarm

Checked in etcd's source (`etcdserver/quota.go`, `v3rpc/quota.go`): the quota applies to the size of the file, so only a
defragmentation helps; and every transaction is checked, even one that only reads, but a plain range or delete is not.
Recovery therefore trims with plain requests. A cluster that the previous release had filled (345,731 inodes, 256 MiB)
served reads 9 s after the upgrade. Its state was too large for a second snapshot, so a snapshot that does not fit is
postponed. 320,000 files were then deleted in 22.5 s, without a second alarm.

## Snapshots

| Option | Verdict |
| --- | --- |
| Serialize under the lock | A standby cannot take over meanwhile, and a lone MDS serves nothing |
| Serialize in slices | The state must not change in between, so the leader cannot use it |
| A second copy of the state on another thread | Twice the memory |
| `fork` (chosen) | The lock is held only to copy the page tables |

A test process of 7.5 GiB forked in 0.18 to 0.40 s, and in 1.0 to 3.8 s at a load average above 100 on 32 cores. With huge
pages it took 7 ms, but jemalloc selects those for all commands of the program at once. And each page that the parent changes
beside the child is split, so the next fork would probably be slow again. The pause exceeds the leader lease of 1 s, which matters when the standbys are
overdue and the leader forks. Each entry names its lease, so the leader now stores one with a longer lease first. A crash during the fork
then delays the takeover by up to 9 s.

An upload now waits while another one makes progress; each chunk rewrites the upload key to show that. Uploads and
deletions pause for as long as their last request took, and one deletion covers at most 1,024 entries or 16 chunks.

Creating a million files of 100 stripes then had a worst latency of 0.32 and 0.61 s in two runs, with one term. The
takeovers needed the replica index as well: with the scan of all files, a writer waited 3.3 and 9.1 s, and a live successor
was deposed; without it, 1.2 and 1.3 s. A deposed server still reloads its state, which took 14 s.
