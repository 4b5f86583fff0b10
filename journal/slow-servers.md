# One rule for slow servers

## Problem

The first 2 TB checkpoint took 772 s where the links need 400 ([time-table.md](time-table.md)). One server ran at 69% of the others' rate throughout, and was never
relieved, because the verdicts needed a factor of four. Sixteen others were evacuated completely, mostly after a slowdown of seconds, at 5 to 18 GB each.
There were three verdicts (disk, link, late heartbeats), and each was all or nothing.

## Rule

A server *loses time* while writes wait for it and its replicas lag behind their peers: each second, less what the median server would have needed for the same bytes.
Replicas move once that sum exceeds the cost of a move, and the server keeps the share that its mean rate supports. This is the ski-rental rule: nobody knows whether a slowdown
will last, and waiting until the loss equals the price bounds the regret of both errors. [protocol.md](../docs/design/protocol.md#failure-detection) has the terms.

## Options

Simulated stalls are single runs with seed 1. "Real" is the `slow-rack` command of [outages-and-racks.md](outages-and-racks.md), on 10 cores of a machine with a load average of about 100.

| Question | Option | Result |
| --- | --- | --- |
| Evidence that the server is the cause | Its queue alone | Not built: one slow client also fills a server's queue |
| | The lag behind the peers alone | Not built: a client that cannot reach a server also causes it. Both are required. |
| | Also the lag of syncing replicas, and progress as stored bytes | A cascade: 72 and 78 epochs, 55 s for 24. A new epoch makes every server refuse the WRITEs in its link's queue, so it seemed to stand still. Progress now counts refused bytes, and syncing replicas have no lag. |
| | The lag without the disk's backlog | A disk at a tenth: 6.8 s against a limit of 6. Replica sizes include bytes that are not yet durable. |
| How many replicas stay | As many as the rate supports | Three of 40 servers at half speed: 21.7 s, ideal 16.6. They never regain the lost time. |
| | 80% of that (chosen) | 19.1 s |
| Sharing an epoch | Every server that has lost half of its cost | Fine in the simulator. Real: 38.1 and 26.5 s, with 70 verdicts, mostly against healthy servers. A batch of 1 MiB counts only when complete, and four that share a link of 2 MiB/s show no progress for 2 s. |
| | Only a failure domain, judged by its mean; the cost includes the bytes in flight and the loss of unrelated servers | Real: 20.7 s, 14 verdicts, all in the slow rack. But the simulated deficit of 31% took 31.6 s for 26.8, and the rack 18.1 for 6.1: many small transfers in flight hide no progress. |
| | The bytes in flight count only up to the longest time without a finished transfer (chosen) | Below |
| | Count bytes as they are read from the sockets | Not built: `SO_RCVLOWAT` batches those reads too |
| New files | Fewer slots in the ring | Not built: a server has one slot. The excess replicas become explicit stripes at creation, without an epoch. |
| Commits during the copy | Keep the slow replica writable, so that commits need not wait | Not built. A commit needs CONFIRM from every writable replica, so it would wait for the new one anyway, and the slow one would keep delaying writes. It needs a replica state that takes no part in commits. The rule bounds that wait by the time already lost. |

## Results

`slow_server_test.cpp`, with 16 writers and two files. The ideal is the bytes divided by the sum of the rates.

| Servers, link | Fault | Ideal, s | Old | New |
| --- | --- | --- | --- | --- |
| 20, 1 MiB/s | One link at 69% | 24.4 | 36.5 | 27.8 |
| 20, 2 MiB/s | Three disks at half of the link's rate | 17.3 | 34.9 | 19.9 |
| 20, 1 MiB/s | One server pauses 1 s in 1.5 | 25.3 | 27.2 | 26.7 |
| 20, 1 MiB/s | Four disks have a latency of 0.5 s for 4 s | 24.0 | 24.0 | 24.0, no move |
| 6, 8 MiB/s | One disk at a sixth for 3 s | 14.0 | 19.3, evacuated | 17.4, no move |
| 200, 1 MiB/s | A rack at a tenth | 4.4 | Failed after 128 | 6.3 |
| 200, 1 MiB/s | One link at 69% | 14.0 | 20.3 | 17.6 |
| 200, 1 MiB/s | One server pauses 1 s in 1.5 | 14.1 | 15.8 | 15.7 |
| 200, 1 MiB/s | Four links at a fifth for 4 s, one stripe per server | 14.0 | Failed after 137 | 22.3, one epoch |

The last three rows need 5 GB of memory, so they are not in the tests. They ran with the version in which all servers shared an epoch.

Real processes, 200 servers and 20 mounts, one run each on the loaded machine, every byte verified. The old code was not run beside them; it took 25 s on an idle machine.

| Version | Fault | Stall, s | Verdicts |
| --- | --- | --- | --- |
| With the full bytes in flight as a cost | None | 16.1 | None |
| A file without a lag stays unless it is half as large as the lagging ones | Slow rack | 21.8 | 28, all in that rack; eight servers needed a second one for a file that had stayed |
| It also moves if its copy is cheaper than the epoch (chosen) | Slow rack | 21.2 | 20; one server 7 s after the others |

The goal of 16.1 s is missed: the undisturbed checkpoint already takes that long, and the rack adds 5 s, where it added 9.

## The tail, and what a verdict moves

In the second 2 TB checkpoint, all writers waited for one server for the last 60 s. The account has two holes that fit this; which one applied is unknown.

- A server whose rate varies regains half a second in each good one, although its backlog stays.
- While the others are idle, a server at 70% loses only 0.2 s per second, and nothing if it has few replicas. The job loses all of that time.

The log showed a second cost. Each of the 39 verdicts moved about 20 of the server's 32 replicas, mostly of files that would start minutes later, for slowdowns of about 25 s. So 12% of all replicas moved,
servers that had recovered stayed underused, and the others had up to 36.

| Change | Reason |
| --- | --- |
| Once most servers have been idle for 1 s, the lag at the median rate is compared with the cost of a move | The lag is a lower bound of the remaining wait, so no further evidence is needed. Earlier it proves little: garbage that only one mirror has looks the same. |
| A file without a lag moves only if the lagging replicas are small | With [cheap epochs](stripe-fences.md), a large file can have a verdict of its own. |
| A shard that commits do not need costs no copy, and retires if it lags | Its repair is postponed anyway. |
| A single server that finishes nothing waits 5 s for the clients' reports | A client that cannot reach a rack blocks at one or two of its servers. One was judged 40 ms before the report of the rack, which cost a second epoch; in the simulator, at 2 of 25 fault times. |

With five of 20 simulated links at 55%, which count as each other's noise, the first rule takes the stall from 39.5 to 37.4 s; a replica there needs 3 s. Its first version required a finished WRITE
in every heartbeat, and so never applied to that case. The other rules were not measured by themselves. A verdict of the account that comes in the last seconds can still cost more than it gains.

Not built: new writes that go elsewhere without a copy of the old bytes. A stripe would then have several replica sets, by time, which changes commits, reads, repair and the stored format.

The four servers that counted as down in that run sent no heartbeat or finished no disk operation for over a second, and were back 0.2 to 1.3 s later. That verdict is unchanged.

## The send window

A batch occupied the window until its last mirror had acknowledged it. So the batches of a slow or dead server displaced all others, and even without a fault each batch counted for the longer of two queues.
It now leaves the window with its first mirror, or with enough shards to decode it. Up to three windows of such batches are free, which bounds what a commit or a recall has to await.

| Option | Result |
| --- | --- |
| A window for each server | Not built: a write call cannot choose its server, so it would block all the same |
| A window that grows with the time of one transfer | Not built: behind a slow uplink of the client, that time grows with the window |
| Batches that await their last mirror do not count (chosen) | With 100 servers at 2 MiB/s and 10 mounts, side by side on a busy machine, one run each: 16.3 s in place of 20.4, and 18.7 in place of 22.6 with the loss of a rack |

The commands of [outages-and-racks.md](outages-and-racks.md#results-on-an-idle-machine), with 200 servers and 20 mounts. Commit 67009221 and the new code ran side by side on 16 cores of a busy machine, and every byte was verified.

| Fault | Old, s | New, s | Goal, s |
| --- | --- | --- | --- |
| None | 17.8, 17.5, 18.7 | 15.7, 14.3, 15.2 | 10 |
| Rack loss | 19.2, 20.3, 19.9 | 17.1, 17.8, 17.0 | 15.8 |
| Slow rack | 19.7, 20.4, 20.1 | 21.0, 19.2, 21.3 | 16.1 |

All goals are missed, and the slow rack gains nothing: its busiest link now receives 1.7 to 1.9 shares in place of 1.5 to 1.6, probably because more has been written when the copies start. One new run without a fault logged two servers as down.
Without a fault, the busiest server gets 1.17 to 1.22 shares, since each file has only 500 units for 800 stripes. The rest is probably the window: a batch takes 0.5 s on such a link, more than the window's 0.4 s, so 20 mounts
have fewer than two batches for each server. At 50 MB/s a batch takes 20 ms.

The simulated checkpoints have write buffers of 8 MiB, and gain nothing. One got worse: the disk at a sixth for 3 s takes 19.0 s in place of 17.4.

## Limits and wrong guesses

- The old code's two failures are partly the simulator's. Its links report no TCP progress, so a client replaces a connection whose payload has waited for 3 s, and sends it again into the same queue.
  Links of 0.5 MiB/s collapse that way with either rule.
- A simulated disk fixes a transfer's time when it is submitted, so a slowdown of 3 s to 256 KiB/s lasted over 10 s. Such disks also count as down, because no operation ends within `failure_timeout`.
  That verdict is unchanged, and still moves all written replicas, whatever they cost.
- In a short checkpoint, moves are cheap, so a slowdown of 3 s still causes them, and they are not undone.
- A deficit of 31% is acted on after about 11 s, which a checkpoint of 14 s hardly repays.
- A file with one mirror has no peer to compare with, and stays. A slow server that holds only syncing replicas is not relieved either. The old verdicts covered both.
- Two equally slow racks count as each other's noise. The clients' reports remain for that case.
- The share of new files lasts for a minute, so a later checkpoint pays for the detection again.
- `test_network_outage_moves_no_replica` keeps its expected failure. No server counted as slow in four runs, which the test now asserts, but in one a server again returned 12 s after the others.
- The [2 TB checkpoint](time-table.md#2-tb-at-commit-5817017) took 624 s with this rule and the other changes, on other machines. Short checkpoints of 4,000 mounts had 12 verdicts each, and repeated up to 39% of their bytes.
