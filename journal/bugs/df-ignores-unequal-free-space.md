# `df` showed more than fits into a file if the servers' free space differs

**Found by** a model, in the rerun of the script for [the queued copies](df-ignores-queued-copies.md). It needs no drain: on empty servers with 128, 128 and 80 MiB,
a file gets `ENOSPC` below 90% of the available space. Commit a2f51fa has it too.

**Cause.** `df` sums the free space. A file gets [equal shares](../capacity-weights.md) until one domain has 40% of that, so its fullest server limits it.

**Fix.** `limit_file_size` models a new file with the default striping: each server's replicas, the space for a replacement, and how both divide its disks. The fullest server
ends the file unless the others can take its replicas. Without those moves, one small server would make `df` show far too little. The reserve for files with writers is subtracted too.

**Result.** On 12 clusters with unequal servers or several disks, a first and a second file got 86% to 106% of `df`; before, 50% to 118%.

**Cost.** `statfs` takes a pass over the servers for each one that becomes full early. It remains an estimate.

**Tests.** `test_available_space_fits_on_servers_with_unequal_free_space`, `test_available_space_fits_beside_an_open_file` and
`test_one_small_server_does_not_limit_the_available_space`.
