# A restore did not wait for data servers that were added after the backup

**Found by** an independent tester, a model. A file had moved to two new servers and was written there. After a restore it opened without
those writes until one of them started.

**Cause.** Only the backup named the servers to wait for.

**Fix.** The metadata server sends the list of data servers to each one after its registration and after each change. They save it in the
file `servers` of each disk, and report it with the last page of the inventory. Unknown members become awaited before the reporter counts as
reported. A count of each name's returns tells a server that was removed and added again from one in an outdated list.

A count of servers would fit into `identity`, but the operator needs names to start or drain them, and the wait needs failure domains.

**Cost.** 4 KiB on each disk, and one call to each server for each change. A server that was added and removed after the backup is awaited
if a disk with an outdated list reports it; `drain` ends that.

**Limit.** A server stays unknown while each reporter has been down since before it joined, or ran an earlier release until the restore. The
[rules for late replicas](restore-late-servers.md) apply then. Expected to fail: `test_restore_waits_for_servers_that_joined_while_the_others_were_down`.

The backup and the reporters' disks are then the same as in a history in which no server has joined, and in which the files must open. Metadata servers
have no disk. So no rule on that input is right in both histories. These other inputs were considered, and none was built:

- Reading the list from the metadata that `--force` replaces would pass the test, but not help once etcd's data is lost, which is when a restore is needed.
- Storing no older file on a server until an older server has saved its name would stop writes while the older servers are down.
- A confirmation by the operator that all servers have started would block every restore, and rest on the same step of the procedure as now.

**Tests.** `test_restore_waits_for_servers_that_were_added` and the two after it in `tests/cluster/test_operator_procedures.py`.
