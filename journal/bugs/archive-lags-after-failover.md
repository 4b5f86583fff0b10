# The archive lagged after a failover

**Found by** an independent tester, a model. When a metadata machine hung, confirmed changes reached the archive after 2.3 s.

**Cause.** Each new leader ended the file, because its entries might belong to a new journal. The next file began with a wait for every etcd member and a copy of all metadata.

**Fix.** The file continues if etcd still has the last archived entry, with its random writer id.

**Cost.** One read for each failover. The archive still lags while it replaces a full file.

**Tests.** `test_archive_continues_its_file_after_a_failover`.
