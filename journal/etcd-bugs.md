# Known bugs of etcd

## Problem

Debian 12's etcd is 3.4.23. Its successors fix bugs that corrupt a database, and leasefs compacts, defragments and compares revisions by itself.
Any release could be configured. All of the following is read from etcd's changelog and source; none of its bugs was reproduced.

## Bundling a fixed release

| Source | Release | Why not |
| --- | --- | --- |
| conda-forge | 3.4.16 | Older than Debian 12's |
| Debian's development suites | 3.5.30 when last [tried](old-machines.md) | Their version moves. etcd upgrades by one minor release at a time, so a later package could not open a user's 3.4 data |
| A build from source | Any | Needs a recent Go toolchain and Go modules, which the project's package sources lack |

So the tarball keeps 3.4.23, and leasefs avoids each trigger in every release.

| Bug | Fixed in | Trigger | Decision |
| --- | --- | --- | --- |
| A single member loses an acknowledged write | 3.4.21, 3.5.5 | A crash | Refused |
| Inconsistent revisions and data | 3.5.3 | A crash | Refused |
| Inconsistent revisions | 3.5.6 | A crash during a defragmentation | 3.5.3 to 3.5.5 are refused |
| The revision decreases | 3.4.32, 3.5.14 | A crash while the latest revision, a deletion, is compacted. leasefs did exactly that after each snapshot | The latest revision is never compacted |
| A corrupt database | 3.4.38, 3.5.23, 3.6.5 | A snapshot from the leader during a defragmentation | Only a member that answers a linearizable read is defragmented. It would then have to miss 5,000 entries, while the alarm refuses every put. An operator's own `etcdctl defrag` is not covered |
| Stale reads | 3.4.42, 3.5.28, 3.6.9 | A paused process, or a change of leader | No change. Appends and snapshots are conditional transactions, which pass through Raft. A stale standby loses its election, a stale manifest trims less, and a backup takes the highest head of all members |
| A promotion is missing in the v3 store | 3.5.20 | An upgrade to 3.6 | The manual says to reach 3.5.26 first |
| A learner is promoted at 90% of the leader's index | | | No change: it has forgotten nothing, and its directory is marked only once it serves a read |

## Spare keys

Keeping the latest revision also keeps the values that it has deleted. Normally the next append follows within 250 ms. Under the alarm `NOSPACE` no put
succeeds, so an operator's large deletion would never be freed. The options:

| Option | Result |
| --- | --- |
| Compact the latest revision only under the alarm | Exposes the trigger when members are most likely to be restarted |
| One unlimited compaction batch, which is atomic | Blocks appends for the whole compaction. Not measured |
| 16 empty keys, of which one is deleted after each other deletion | Chosen; 100 exceeded the bound on the key count in `test_write_and_delete_cycles_leave_disk_memory_and_etcd_flat`. If they run out, the remedy is a higher `quota`, as the log says |
