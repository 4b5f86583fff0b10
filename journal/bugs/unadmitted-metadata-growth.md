# Trash entries, moved stripes and locks filled etcd, and no metadata server started

- **Found by** independent testers, models. `rm -r` into the trash took the metadata from 86% to 320% of its limit, and `touch` after a drain from 60% to 280%. 560,000 locks did the same.
- **Cause.** Only inodes, links and extended attributes were admitted, and locks and layouts were not counted. No snapshot fitted, so the journal filled etcd. Under its alarm nothing could be deleted.
- **Fix.** One check for each kind of growth, and a reserve in etcd; see [limits-and-admission](../limits-and-admission.md).
- **Tests.** `MetadataSpaceTest`, and `test_cluster_with_three_times_the_limit_starts_and_saves_snapshots`.

Still open: commits and repairs cannot be refused, and add 4 to 6 bytes for each stripe without a check.
