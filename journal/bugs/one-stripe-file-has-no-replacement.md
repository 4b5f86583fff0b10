# On a full cluster, one server failure lost the writes to a file with one stripe

**Found by** the project's own tests; the documents listed it as a limit.

**Cause.** A file's own servers keep the room for replacing one of them, and such a file has no server besides its mirrors.

**Fix.** The ledger charges the replica's size and the file's grants to a *spare* for each mirror; one server suffices if it has a failure domain of
its own. `SpareSelector` chooses it at the first grant, and again when it lacks room, fails or drains, and the planner prefers it.

**What failed.** Without the margin for a copy's own overhead, 2 of 8 runs with a failover timed out. Then 2 of 240 runs did, through a second bug, which
can hit any file: while the failed mirror still counted as connecting, the planner moved the replica of the other, full one, into the only room.
That replica now stays until the failed one is replaced.

It also caused [refusals by spares without room](spare-without-room-fails-writes.md), and [miscounted their room](spare-room-is-miscounted.md).

**Cost.** While such a file is open for writing, it takes the room of a third copy (of four with two racks), and gets `ENOSPC` if no server has that.
Files on different mirrors share that room. On a spare with several disks, [one disk keeps it](replacement-room-is-too-small.md).

**Remains.** A server without room that has under 5% of the mirrors' free space is no spare, just as it gets no stripes of a new wide file. If all others are
like that, the cluster acts as one of two servers; see [bug-limits-of-space-grants.md](limits-of-space-grants.md).

**Tests.** The four `*OneStripe*` scenarios in `tests/simulation/scenarios/space_test.cpp`. Without the fix 28 of their 40 runs with the first ten seeds failed; with it, none of 240.
