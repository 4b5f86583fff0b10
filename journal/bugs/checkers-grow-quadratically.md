# A seed with many small writes approached the simulator's limit of CPU time

Seed 2725 of `leasefs_simulate` ran for over 170 s and used 1.2 GB, in what looked like a client that repeats WRITEs without delay. Most seeds take under a second.

## Cause

The product was not at fault. In the first 6 s the clients sent 1,238 WRITEs, and `FenceChecker` sent 272,150. The workload makes about 9,000 calls on one file of 30 KB, with hundreds of grants per second.
Each grant conflicts with hundreds of unexpired tickets, and the checker replayed a ticket for every new range, even if it had already revoked all of it.

`FileHistory` then searched, for each write, an overriding one from the oldest on.

## Fix

After 20,000 replays, a range that lies within a revoked range of the same ticket is not replayed again. The checks of accepted I/O are the same, because the earlier revocation forbids it too.
Runs with fewer replays are unchanged. `FileHistory` searches from the latest write, with the same result.

The seed passes in 53 s on a loaded machine, with 36,195 replays. Two thirds of that are still in `FileHistory::check_piece`, which scans all writes for each part of a read.
