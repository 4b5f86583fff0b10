# `df` shows more than fits into a file if the servers' free space differs (open)

**Found by** a model, in the rerun of the script for [the queued copies](bug-df-ignores-queued-copies.md). It needs no drain: on empty servers with 128, 128 and 80 MiB,
a file gets `ENOSPC` below 90% of the available space. Commit a2f51fa has it too.

**Cause.** `df` sums the free space. A file gets [equal shares](capacity-weights.md) until one domain has 40% of that, so its fullest server limits it.

**Not tried.** Deriving `df` from the fullest server would show far too little where placement omits that server, or a replica can move away from it.

**Test.** `test_available_space_fits_on_servers_with_unequal_free_space`, a strict expected failure.
