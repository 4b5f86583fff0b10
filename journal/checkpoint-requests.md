# The requests of a strided checkpoint

## Problem

On 303 machines, a checkpoint of 16,000 pairs of a mount and a file sent the metadata server 65,851 GETSPACE, 49,923 LAYOUTCOMMIT and 43,238 LEASESTAMPS
([time-table.md](time-table.md)). That machine handled 54,000 packets per second.

## Method

The simulator ran 40 clients on 20 servers whose links need 14 s. As in the real run, a client wrote 91 records of 47,008 B with the stride of 4,000 ranks to each of
four files of 800 stripes, and the disks held 34 times the checkpoint. It then committed and closed each file, as a mount does. One-way delays were 1 to 5 ms.
A trace listed one client's requests. Each case ran with one seed. 24 real mounts on 6 servers with limited links gave the same counts of commits and leases.

| Request | For each pair: 303 machines; simulator | Cause | Does a call wait? |
| --- | --- | --- | --- |
| GETSPACE | 4.1; 3.5 | OPEN grants each stripe less than a record. The first call asks for itself only, since one call shows no stride, and the second for the rest. | Both |
| | | A finished file returned its space whenever its backlog had halved: 1.5 times | No |
| LEASESTAMPS | 2.7; 2 | The second request follows after a quarter of the first window. Others renew a lease after 1 s. | No |
| LAYOUTCOMMIT | 3.1; 2 | `fsync` or `close` commits, and RELEASE closes | The first |
| RENEW, HEARTBEAT | | By time: 4,000 clients every 2.4 s, and 200 servers four times a second | No |
| LAYOUTGET | 0.6; 0 | Probably the view leases of the readers' 100 handles | Reads |

## Commits probably do not repeat

Wrong guesses: that commits by age split the transactions, and that commits are refused when a slow server's replicas move. Neither showed, also with two servers at a third of their rate, or with
delays of up to 100 ms. A commit that waits for a copy is repeated every 2 s, but the real run's slowest 1% took at most 0.3 s.

`tools/time_table.py` counted from one second before the start. With readers, the benchmark first writes the checkpoint that they read, and the 32,000 commits and closes of that
one end just then. This would explain the range of 31,000 to 51,000, but the records of those runs were not kept. The tool now counts from the start, and lists the second before it separately.

## Changes

The counts are for 160 pairs, as GETSPACE / LEASESTAMPS.

| | Strided | Two slow servers | Disks of 3 times the checkpoint | Of 2 times | Segments, calls of 47,008 B | Of 1 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 559 / 320 | 733 / 320 | 2,437 / 358 | 3,559 / 433 | 444 / 548 | 279 / 1 |
| A: a layout whose backlog shrinks is not idle | 319 / 320 | 372 / 320 | 2,249 / 358 | 3,560 / 434 | 351 / 543 | 188 / 1 |
| A, and B: the first call asks for the previous file's rows | 198 / 320 | 232 / 320 | 2,093 / 360 | 3,485 / 446 | 229 / 543 | 188 / 1 |
| **The same, with A only until the client gets a short grant (kept)** | 198 / 320 | 232 / 320 | 2,269 / 360 | 3,560 / 461 | 229 / 543 | 188 / 1 |
| A, and C: remember exactly where the previous file's calls ended | 320 / 200 | 353 / 200 | 2,289 / 240 | 3,975 / 340 | 352 / 404 | 188 / 1 |
| All three | 199 / 200 | 239 / 200 | 211 / 200 | 2,915 / 292 | 229 / 401 | 188 / 1 |

B and C need a file that the client writes at the same offsets as an earlier one, as with the files of one checkpoint or successive checkpoints of one job.

**Why A and B are safe.** They change only when a client asks for space and for how much. A call still proceeds only if `SpaceGrant::covers` finds granted space. The protocol and the servers are unchanged.
A delays a voluntary return until 3 to 6 s after the last acknowledgement. Until then the server counts those bytes twice, which errs towards too little free space. It still recalls
the grants before it refuses a write, and a recall is answered as before. Once a client has got a short grant, its open layouts keep the old rule, and a layout whose server hangs still becomes idle.
B fills only the `desired` part of a request, which the server limits and may recall. After a wrong prediction, the next call asks as it did before.

**A first looked only at the layout's own last grant.** `SpaceBacklogTest` failed: the first files had got their grants while there was room, and kept them while the later files ran short.
Its requests rose from 181 to 242 over twelve seeds to 346 to 465. With the client's other layouts considered, eight seeds give 209 to 289, so nearly full disks may still cost about a tenth more.

**Why C was not kept.** The entry of `PatternCache` shared its length with the detector, and a stamp lease was not extended before that length. No call waits for the request that this saves.
It changed the random sequence of `LargeReplicaTailTest.BriefSlowdownOfADiskMovesNothing`, which then took 19.02 s where 19 are allowed. That test passes by chance, with 18.97 s. Of the seeds 1 to 12,
five fail without any of these changes, four of them with a move; with all three changes, four fail. If the slowdown of 3 s starts at 3 or 4 s in place of 8 s, replicas move in 23 of 24 runs, and the
stall is about 20 s, against 14.1 s without a slowdown. So the [rule for slow servers](slow-servers.md) does not have the property that the test names. C can follow once the rule or the test is corrected.

## No gain in time is claimed

The simulated stall is 14.3 s in all rows of the strided case, because its metadata server has no limit of packets. Scaled to the real run, the changes remove about 45,000 of 250,000 requests
and three of a rank's eight waits for space. They have not run on separate machines.

The opens bound less than their duration suggests. 4,000 ranks that open in 3.3 s make 20 GB available each second, and the links take 5 GB. The median server had its bytes after
18.7 s, with 85% of its core in use, and the last after 23.2 s.

## Not done

| Option | Why not |
| --- | --- |
| Close the layout in the commit | FLUSH does not say that it is the last one. No call waits for the close. |
| One OPEN for all files | The program opens them one after the other. |
| Let other requests renew the lease | A renewal also replaces all tickets, so this changes the protocol. |
| A larger base grant | One record in each of 800 stripes is 48 MB for each pair, or 1.5 TB with mirrors. |
| Fewer WRITEs | 2.9 million parts took 1.2 to 2.2 million WRITEs, and the minimum is 0.8 million, one for each mount and server. Parts combine only while they wait for a grant, so the number depends on how fast the ranks write. Holding them longer idles the links at the start, and only separate machines can show that trade-off. |
