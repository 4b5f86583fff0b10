# Metadata on disk

A version that keeps the metadata in RocksDB is in the history, as commits f42d660a to 947f12fd, and is **not part of the product**. Its design, options and figures are in
this file at 947f12fd. The commits were merged without their changes, so continue it with `git cherry-pick`.

It stored 50 million empty files in 2.8 GiB, started in at most 3.6 s and failed over in 1.1 s. It was left out for these reasons:

| Gap | Figure |
| --- | --- |
| Creates and `stat` calls became slower | 17,000 to 18,000 and 116,000 to 131,000 per second, from 20,000 to 23,000 and 152,000 to 214,000 |
| A repeated checkpoint became slower | By 5 to 13%, for an unknown reason |
| Flat costs of requests are not shown | At 15 million files, the benchmark exceeded its timeout |
| The listings of data servers after a failover | An estimated 7 hours for 400 million replicas |
| The trash and lost+found | They stay in memory without a bound |
| Tests | No lint, sanitizers or packages, and few of the system tests ran on disk |
