# Of two copies on one server, the intact one was deleted

**Found by** two independent testers, models. A disk with the only intact chunk was absent for 45 s; at its return the server
deleted that replica in favor of its rebuilt copy, which lacked the chunk. In the opposite case, a disk that had corrupted
chunks and failed was mounted again at a reboot, and replaced the intact rebuilt copy.

**Cause.** The choice compared only versions, the order of opening decided a tie, and the next update deleted the loser.

**Fix.** The loser stays until the winner is complete and has been read from its device; corrupt chunks of the winner are
taken from it (`repair_locally`). A generation in the identities lets the disk that was absent lose a tie. No chunk is given
up while a disk of the server or of a peer is out of use.

**Rejected.** Preferring the copy without lost extents: after a later commit, neither copy alone has the file.

**Cost.** A returning disk makes the server read each replica that it has twice, at the pace of background work. Until then
both copies take space.

**Tests.** `ReturningDiskTest` and `DamagedDiskTest` in `tests/unit/data/damage_test.cpp`.
