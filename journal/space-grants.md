# Space grants

## Problem

`write` only copied into the client's buffer, so a full cluster was first reported by `close`. netCDF, gfortran and Open MPI
drop that result: with 3.4 MB free, `ncks -O in.nc in.nc` on a 4 MB file exited 0 and replaced the original with a damaged file.
Replicas also moved from one full server to the next, and `close` then waited 120 s for a copy that could not finish.

## Who grants

The main job has 4,000 clients that each write to all of 200 servers. Only the last option was built.

| Option | Cost on a cluster with room | Why not |
| --- | --- | --- |
| Each data server grants to each client, as in Lustre | 800,000 grants, and a round trip before a client's first write to each server | That cost. A grant is also useless once its stripe moves. |
| No accounting until a server is nearly full | None | The clients' buffers hold 500 GiB, so "nearly full" is most of a disk, and the exact mechanism is needed anyway. |
| The metadata server grants one number per layout | None | It must be charged in full to every server of the file, which is 200 times the need of a large call. |
| The metadata server grants per layout and stripe, in the reply to OPEN | About 20 bytes in that reply, and one pass over the file's servers | Chosen. |

A grant per stripe follows placement changes without the client, and names the file, which a quota needs. It is not journaled:
a GETSPACE would then wait for etcd. A new term instead presumes an upper bound for each writer until its client reconnects.

## Measurements

4,000 library clients, 4 files, on one machine with tmpfs. The load average was 100 to 180 on 32 cores, so the times cannot
resolve a few percent; the request counts are exact.

| Cluster | Checkpoint | GETSPACE requests | Stall, s | MDS CPU, s |
| --- | --- | --- | --- | --- |
| 200 servers, 125 GiB free, grants disabled in the client | 2 GiB, strided | 0 | 4.1, 4.2, 3.7 | 7.9, 9.4, 8.2 |
| The same with grants, alternating | 2 GiB, strided | 0 | 4.4, 6.0, 3.1 | 8.2, 10.4, 7.4 |
| 40 servers of 400 MiB, filled to half | 4 GiB, segmented | 61,473 | 2.8 | 8.2 |
| The same | 4 GiB, strided | 124,282 | 4.5 | 11.9 |

On four servers of 64 MiB, a file of 16 MiB got `ENOSPC` after 0.2 to 0.3 s, and after 0.5 to 0.8 s with unequal disks.

## Room for a replacement

A commit needs a full set of mirrors, so the failure of a server loses buffered writes unless others can take its replicas of
the written files. With two replicas per server, one file can therefore take two thirds of the free space. A cap on the kept
space would lift that limit, but part of a replica's size replaces nothing. Estimating the size from the file's size fails for
sparse files and omits uncommitted batches, so heartbeats report the sizes of the logs.

With as many failure domains as mirrors, a replica can move only within its domain. The first version counted all servers as targets,
which with two racks of two servers keeps half of what the single target needs. `df` shows the kept part as reserved.

## Servers on one file system

On one tmpfs, four servers each granted all of the free space, and `close` lost a whole file. Always dividing the space would leave the 200
servers of a one-machine benchmark in the regime of the last two rows above, so it is divided only below 4 GiB. That is a heuristic: clients
that have buffered more than this can still overrun a shared file system.

## What failed

- The first version passed its scenarios with 4 seeds. With 60, 13 of 540 runs lost writes or hung: replicas that left a
  full server took the space that their targets kept for replacements. Such moves now get a third of what is neither kept nor granted.
- A server's share of the replacements was first divided by the number of other servers. A replica cannot go to its mirror's
  server, and 16 of 60 runs with five files and a lost server timed out. With the divisor reduced by the mirror count, one did; its
  writes waited for the lost server's space for `repair_delay`, which is now 10 s.
- A replacement received a batch from the client and from its peer at once and stored both, so it ran out of space in 1 of 60
  runs. Concurrent appends of one batch now share one log entry.
- Subtracting grants from the space of a replacement's target counts stored but unreported bytes twice. The planner ignores
  grants, and a copy that they block has them recalled.
- Wrong guess: that gfortran reports every failed `write`. It drops the errors of its own buffer, also on a full tmpfs, and reports
  those of records that bypass the buffer.

## When a write is refused

`ENOSPC` first followed 100 ms after the last commit or deletion, unless the server's last heartbeat said that it was reclaiming.
Rewriting a quarter of a small cluster in a loop then failed in 12 of 39 runs, with four such clusters on two cores. A delay is no
evidence: the record had not arrived, or the heartbeat combined an old "not reclaiming" with a free space from which a
compaction had since taken its new log. A mount's own uncommitted overwrites could also fill the cluster for up to 15 s.

The refusal now waits for events. The update stream knows up to which time each server has applied all changes, and the ledger
waits for a sample after that. Before it, a commit round turns the overwritten bytes of all mounts into garbage. The same loop
then failed in 0 of 32 runs.

| Option for the commits | Why not |
| --- | --- |
| The waiting handle commits by itself | Another mount's overwrites may hold the space. |
| GETSPACE carries a flag for uncommitted writes | It is stale for a handle that writes under its base grant, and never clears for one that writes without a pause. |

## Requests of a sequential writer

A writer asked for as much again as it had written, so a rank with 4 MiB in each of four files sent ten GETSPACE requests when the disks
were too small for a useful base grant. It now asks for eight times as much, at least 8 MiB, and presumes a run from its first large call.

## Requests of strided writers on full disks

A strided checkpoint of 2 TB that filled the disks to 85% sent 3.6 million GETSPACE requests, one for 12 records. When the desired bytes did not fit, each
stripe got the same fraction of them. A strided writer desires one or two records per stripe, so that fraction covered no record, and the next call asked again.
The first writers also took all of the space, so the others had it recalled, and nothing was granted beyond the required bytes for a second.

`SpaceRequestTest` has 48 writers of 64 records on 12 simulated servers. The counts are exact; the full size has not run again.

| Change | Requests with mirrors |
| --- | --- |
| None | 3,541 |
| A client that gets a fraction predicts fewer calls | 1,008 |
| And a writer's desired bytes take at most half of an equal share of the file's room | 885 |

## Requests of writers with a backlog

The next run of 2 TB sent 710,000 requests, 44 for each mount and file. Three causes showed in the simulator:

- A finished file keeps its last grant until its close. The bytes are stored by then, so they count twice, and only a recall of all grants returns them.
- The write buffers of 4,000 mounts hold 500 GiB, which near the end is more than the servers can grant. Each mount then asks for every record, and
  repeats the request every 100 ms, although its backlog keeps the links busy for a minute.
- Desired bytes could take the last available ones. Stored bytes then lowered the free space, and the next required ones started a recall.

The model has 32 writers, 8 servers with limited links and 4 files, with the real run's proportions: 28 records for each writer, file and server, and buffers
for a quarter of the data. Its data fill 62% of the disks; the reserves of 8 servers take most of the rest. The counts are exact, and the stall is the same in all rows.

| Change | Requests for each writer and file |
| --- | --- |
| None | 171 |
| An idle layout returns its grant, and after a short grant a layout waits until half of its backlog is durable | 30 |
| And desired bytes leave a quarter of the grantable space | 25 |
| A sixteenth instead (chosen) | 20 |

That wait first sent the partial batches, as it does in these figures. Their padding made `df` overstate the space of a small 4+2 cluster by 2.5%, so it now ends when only
partial batches remain. `SpaceBacklogTest` is a smaller form of the model.

With 100 writing mounts and 3,900 idle ones, the base grant was 60 kB per stripe, because it leaves room for four files of every client. From a layout's
second request on it now divides the space among the existing grants only.
