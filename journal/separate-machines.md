# Checkpoints on separate machines

## Method

Virtual machines with 2 AMD EPYC cores and 8 GiB; one data server or 20 clients on each, with
`--no-shared-connections`. The network is a user-space tunnel that runs on the same two cores, with a round
trip of about 2 ms. Machines differ by a factor of two: in one run of `tools/network_limit.py` the senders
reached 250 to 530 MiB/s. The slowest one decides both the limit and the stall. Every checkpoint was
verified. Variants alternated on the same machines; figures from different tables are not comparable.

## What RESERVE costs

Stalls in seconds; 200 clients, 6 GiB. The suspicion was that RESERVE had halved the rate. It costs about
3%, and stays as it is.

| Servers | Pattern | With RESERVE | Without |
| --- | --- | --- | --- |
| 10 | segmented | 5.75, 5.78; as the first run after a start, 6.18, 6.76 | 5.67, 5.59, 6.08, 5.22 |
| 10 | strided | 6.31, 6.38, 6.50 | 6.26 |
| 200 on 10 machines, budgets divided by 20 | segmented | 7.99; first run 8.38 | 7.86 |
| The same | strided | 21.5 | 20.9 |

## The distance to the limit with 10 servers

Plain TCP needed 5.73 and 5.83 s on the machines of the first two rows. At its peak it moved 370 MiB/s per
machine, and leasefs 330. The processors are the bottleneck: of a data server machine's busy time, the
tunnel took two thirds and leasefs 30%. In the last third of the stall only the slowest client machines
still send, with plain TCP too. Placement is even, and the disks write 1,300 to 2,200 MiB/s.

During the first two seconds the client machines were saturated, filling 20 write buffers with fresh memory.

## Changes that were kept

**A client buffers at least 4 MiB of sealed batches, not 16.** Segmented, 10 servers, 6 GiB; plain TCP
needed 4.96, 5.55 and 5.61 s. The 16 MiB run always came first after a server start, when memory is most
expensive to touch, so only the second checkpoints are a fair comparison: 3% less stall, which is within
the noise, and 19% less client CPU.

| Minimum | First checkpoint, s | Second, s | Client CPU of the second, s |
| --- | --- | --- | --- |
| 16 MiB | 6.06, 6.15, 6.56 | 6.27, 5.56, 5.73 | 14.6, 13.3, 14.0 |
| 4 MiB | 5.99, 5.70, 5.98 | 5.88, 5.82, 5.29 | 11.7, 10.9, 11.2 |

**An aged partial batch is not sealed while the send window is full.** With 100 stripes, each 47,008 B
record became its own batch, which then waited for seconds in the client. With 100 servers on 10 machines
and 12 GiB, this change alone cut the WRITEs from 573,000 to 287,000, and the stall from 33.6 (the first
run after a start) to 22.1 s, in one run each.

Both changes together, strided:

| Servers, size | Before, s | After, s | WRITEs before | After |
| --- | --- | --- | --- | --- |
| 10, 6 GiB | 6.31, 6.47, 6.12 | 6.23, 5.78, 6.11 | 66,000 | 36,000 to 46,000 |
| 100 on 10 machines, 9 GiB | 30.2, 28.2, 26.0 | 23.9, 26.6, 27.4 | 430,000 | 277,000 to 311,000 |

The cost is memory: a strided writer that outruns the servers now fills partial batches up to half of
`write_buffer`. With the 500 ms rule below also applied, ten clients alone were no slower (3.80, 4.11 and
3.82 s against 3.59, 4.28 and 4.52 s), nor was a checkpoint with a paused server (7.49 against 7.71 s).

## What gained nothing

| Attempt | Stall, s | Without it, s |
| --- | --- | --- |
| Smallest window of 2 MiB | 6.14, 5.09 | 5.75, 5.78 |
| Target latency of 30 ms | 6.41, 6.36 | the same |
| Send buffers of 128 KiB | 5.53, 5.44; would limit a single stream | the same |
| `SO_RCVLOWAT` of 256 KiB while a server receives a payload | 5.37, 6.56, 5.48 | 6.27, 5.56, 5.73 |
| Smallest window of 256 KiB; strided, 100 servers | 12.3 | 12.3, 11.5 |
| Every WRITE takes at least 256 KiB of the window; the same with 12 GiB | 24.3 | 22.1 |
| Batches under 256 KiB wait for 500 ms; strided, 100 servers | 25.0, 25.0, 23.1 | 23.9, 26.6, 27.4 |
| They wait for 2 s | 22.0, 25.0, 22.5; but with 10 servers 6.50, 6.87, 7.02 | the same; 6.23, 5.78, 6.11 |

Two client machines with 8 cores sent only 1,000 MiB/s each, and data servers with one core reached 61
and 67% of their limit, so the large run uses two cores for both.

## Commit 60417ea with 10 and 40 servers

One further machine with 4 cores ran one etcd member and one metadata server. Every client machine ran
`leasefs bench checkpoint --series --no-shared-connections`, with 20 clients and 0.6 GiB per server. The 10
servers and their clients were a subset of the 40. All these checkpoints were verified.

| Servers | Workload | Stall, s | MiB/s of user data |
| --- | --- | --- | --- |
| 10 | Network limit, before and after | 5.55, 4.36 | 1,106, 1,408 |
| 10 | Segmented, three in a row | 5.80, 5.88, 5.78 | 1,059, 1,046, 1,063 |
| 40 | Network limit, before and after | 6.30, 4.98 | 3,898, 4,932 |
| 40 | Segmented, three in a row | 8.78, 8.53, 6.96 | 2,800, 2,881, 3,530 |
| 40 | Segmented, one server killed after 40% of its data | 7.00 | 3,513 |
| 40 | Segmented, one server paused at that point | 7.77 | 3,163 |
| 40 | Strided | 8.98 | 2,738 |
| 40 | Grid, one row per call | 22.95 | 1,069 |
| 40 | Segmented without RESERVE, then with it | 8.46, 6.73 | 2,905, 3,649 |

The worst of three reaches 74 to 95% of the limit with 10 servers and 57 to 72% with 40, depending on which
limit counts. Its rate per server with 40 is 67% of that with 10. The faults raised the median client's time
from 4.7 to 6.2 and 6.3 s. A grid rank makes about 7,700 calls, and each waits for about one round trip; with
64 rows per call, 10 servers had needed 6.0 to 6.5 s before these changes.

## The run with 200 servers failed

4,000 clients on 200 machines wrote 120 GiB to 200 servers, at the same commit. The tunnel of one client
machine had broken links to most servers; plain TCP from it sent nothing in three attempts. The prepared
script did not exclude a machine that had failed that test, and there were no resources for a second run.
**There is no stall and no verification result with 200 servers**, nor a strided, grid or fault figure.

The benchmark was ended after 170 s, in its third checkpoint. Each checkpoint waited for that machine. Its
clients' reports named five healthy servers, one per 8 s, and at least two of them still received no writes
90 s later. One other server was marked down for 0.1 s because its disk operations did not complete; the
cause is unknown.

The interface counters of the other 199 client machines, sampled each second, give an estimate. It leaves
out create, open, commit and the slowest clients, so a stall would be longer.

| Transfer | From 0.2% to 99.9% of the bytes, s | Best 3 s, MiB/s divided by two mirrors |
| --- | --- | --- |
| Plain TCP, with a slow connection setup | 12.9 | 24,500 |
| Three checkpoints | 10.1, 10.5, 9.9 | 20,400, 21,200, 21,900 |
| Plain TCP, afterwards | 7.5 | 31,300 |

That is 71 to 76% of the second limit, and at most about 60 MiB/s per server, against 105 with 10 servers. So
the targets of 85% of the limit and of 90% of the rate per server are not met on these machines. The
servers' processors were 85% busy at the full rate, and TCP memory stayed below 90 MiB on each.

## Commit 789bb43, and links with a fixed rate

Three further machines ran three etcd members and three metadata servers. All checkpoints were verified.

With 10 servers and unlimited tunnels, alternating with version 0.1.0; plain TCP needed 6.98 s before and
6.21 s after, so it is no upper bound where processors are the limit:

| | 0.1.0 | 789bb43 |
| --- | --- | --- |
| Segmented, stall, s | 5.80, 5.39; 5.81, 5.86; 5.74, 6.05 | 5.53, 5.53; 5.50, 5.47; 7.30, 6.39 |
| Its client CPU, s | 19.0, 11.1; 11.7, 10.8; 11.4, 10.9 | 10.9, 9.6; 10.6, 9.8; 10.4, 9.8 |
| Strided, stall and client CPU, s | 6.23, 27.1 | 6.79, 21.0 |
| With 10 readers: stall, s; their median and p99, ms | 5.08; 7, 211 | 5.29; 6, 214 |

Clients use about 10% less CPU time. The stall is no better, and the last pair is unexplained.

Limiting each machine's link gives a bound that does not depend on its processors: plain TCP then ends within
0.15 s on all receivers. [performance.md](../docs/performance.md) has those runs. Wrong guess: that the loss
with 50 servers is a fixed ramp and tail. A checkpoint of three times the size reached 78% of the link rate,
against 80 to 87%. Its first three seconds ran at about 60%, and after about ten seconds a server was judged
slow and its replicas were moved. Whether it was slow is unknown.

### Healthy servers were marked down

The 50 servers had one core each, shared with the tunnel. Without an injected fault, the metadata server
marked one down 47 times in three minutes, mostly for less than a second. No call failed.

| When | Count | Reason given |
| --- | --- | --- |
| The first seconds of the first checkpoint | 6 | Five sent no heartbeats; one disk did not complete its operations |
| Later in the first three checkpoints and their verification | 2 | No heartbeats |
| Reading back 44 GiB | 39 | 35 times the disk, on six servers, and on four of them about every 1.7 s; four sent no heartbeats |

That period pointed at the disk thread. It submitted up to 127 operations before it looked at completions, and
the kernel allocates the pages of a buffered read during submission. With that thread confined to a core
shared with 60 busy loops, a cold read marked its server down 1, 2 and 1 times in three runs. With at most
eight submissions in a row it never did, at the same rate (363, 308, 360 against 350, 426, 322 MiB/s). The fix
has not run on separate machines.

The missing heartbeats are not explained. One candidate: reservations admit 96 MiB, which is 1.6 s of such a
link, and a heartbeat's TCP acknowledgements wait in the same queue. Network namespaces did not reproduce it: with
queues of 3 and 4 s, 10 servers with 400 clients and 40 servers with 1,200 missed no heartbeat, in one run each.
