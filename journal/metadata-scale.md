# The metadata server at 16,000 clients and 1,000 data servers

`tests/unit/metadata/scale_test.cpp` runs the real server in the simulator and prints the CPU time of the
active one per step. The times include the simulated network's sends, come from single runs on a loaded
machine, and the later ones use jemalloc: compare only large ratios.

```sh
build/release/bin/metadata_test --gtest_also_run_disabled_tests --gtest_filter='*Headroom*'
```

| Step | Size | Before | After |
| --- | --- | --- | --- |
| Disjoint exclusive grants | 4,000; 16,000 clients | 0.45; 60 s | 0.11; 1.6 s |
| The same, from shared writers | 4,000; 16,000 clients | N * N recalls, not run | 0.19; 3.5 s |
| Commits that list every stripe, with the stream | 4,000 x 200; 16,000 x 1,000 stripes | 0.55; 7.1 s | 0.27; 3.5 s |
| Longest callback of a listing | 50,000 files of 200 stripes | 164 ms | 1 ms |
| Longest callback of a drain | The same | 235 ms | 16 ms |
| Duration of that drain, simulated | The same | Not done after 120 s | 14 s |

## Exclusive ranges

A grant visited every writable layout. The exclusive segments of a file are disjoint, so a sorted set finds
the conflicts and the nearest neighbours.

That left the worse case: N handles open for writing hold the whole file, and each asks for its own range.
Each request recalled its range from all others. Now a request with more than 64 conflicts recalls the shared
segments whole, and the others wait for it. The first version spared the requester, whose segment the other
3,999 then cut up one by one: 3.4 s at 4,000 clients. Finding a waiting claim's predecessor is still linear in
the queue, but happens once per claim.

## Scans

The census, listings, rebalance plans and repair plans pause for 1 ms after 32,768 stripes. A census that a
drain has outdated is repeated. The unfinished drain had another cause: repair planned only from scans that it
had started itself, and status requests took every scan that the rate limit allowed. It now accepts any scan
that started after it asked.

Snapshots are still serialized in one piece, on a standby, or on a leader that has none.

## The stream of stripe records

Each server's update searched all stripes of a file, so a round cost stripes times servers. An index by server
is now cached. Records are encoded field by field, and a burst of commits lengthens a round up to four times.
These three were not measured separately.

## Overload that feeds itself

A client whose probe is unanswered for 500 ms connects to every standby. It dropped those connections when the
reply came, and made them again for the next slow request: each standby used 40 s of CPU time in a 100 s
run with 4,000 clients. A search now stays open for 10 s. Longer probe timeouts under load would also work, but would
delay a real failover.

## The journal

| Change | Effect in `bench metadata`, three runs |
| --- | --- |
| A standby reads at most every 40 ms, not after each append | Standby CPU time 0.56, 0.56, 0.47 s to 0.31, 0.36, 0.29 s; etcd 10.7, 10.9, 9.2 s to 9.2, 9.1, 8.8 s |
| Abseil's lock-order checks off, which Debian enables for gRPC's mutexes | Within the noise, although they showed in the profile |

Neither changed the create rate of 1,600 to 1,800 per second with 32 clients. A create waits for two journal
appends and one data server write, so the rate follows the number of clients: 6,000 per second with 512.

## Renewals

Reusing the encoded segments removes the allocations per layout. A renewal now takes 0.7 to 1.4 us per layout,
a seventh to a third of a core with 500,000 layouts. `bench failover --clients 1000 --layouts 500000` had one
takeover, an outage of 2.2 s, a reclaim of 1.5 s and a peak resident size of 174 MiB, so one ticket per client
(see [renewal-cost.md](renewal-cost.md)) was not built.

## Headroom with real processes

One machine with 32 cores, data servers on tmpfs, one verified segmented checkpoint per row. From 750 servers
on, the cluster was started with `--io-threads 1`. A client process has up to 250 clients.

| Clients | Servers | Size, GiB | Connect, s | Stall, s | Read, MiB/s | Peak of a client process, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 8,000 | 50 | 1 | 1.0 | 2.0 | 556 | 139 |
| 16,000 | 50 | 2 | 2.3 | 4.3 | 553 | 141 |
| 1,000 | 1,000 | 4 | 0.9 | 2.9 | 4,310 | 230 |
| 4,000 | 1,000 | 4 | 1.3 | 2.4 | 3,006 | 274 |
| 3,000 | 1,000 | 6 | 1.6 | 5.1 | 3,101 | 288 |
| 12,000 | 1,000 | 24 | 3.2 | 21.9 | 3,469 | 486 |
| 16,000 | 750 | 16 | 3.8 | 17.5 | 3,052 | 355 |

Twice and four times the job took 2.1 and 4.3 times as long. The metadata servers' CPU time, with their start and
idle time, grew 2.4 and 5.5 times; that was not profiled. The three of them together held at most 405 MiB after a
run, and logged no warning after their start. In the last row the slowest client spent 10 s in its opens.

16,000 clients and 1,000 servers were not run together. They need about 31,500 threads, and the machine had
32,768 process ids.
