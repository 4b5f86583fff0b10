# A data server's restart with a wide written file deposed one metadata server after another

**Found by** an independent tester, a model. With one file of 4,096 stripes open for writing, one restart caused 23 failovers in 28 s, and the cluster
did not recover. The resynchronization at a restart, which triggered it, was in no release.

**Cause.** One heartbeat reported 2,048 replicas as complete. Each got its own record, and each record took two passes over the file's stripes: the space
ledger compared and copied the placement, and the replica index searched for another used stripe of the server. That step outlasted the leader lease, and the next
metadata server got the same reports.

**Fix.** The state changes of a heartbeat form one record. The index's search starts at the changed stripe, visits only stored stripes, and ends at the first hit.
The same restart now takes under a second.

**A twin.** With 600 files of 128 stripes, each restart still caused one failover: for each changed file, the ledger recomputed the charges of all replicas on its
syncing servers. It now does so once for each record, and forgets small replicas that are in sync again. No test has this case; it was checked with the tester's script.

**Test.** `test_restart_with_a_wide_written_file_causes_no_series_of_failovers` in `tests/cluster/test_server_lifecycle.py`.
