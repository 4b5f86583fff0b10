# An index of the replicas

## Problem

`status` took its figures from a scan of all placements, which rested 200 ns per stripe between runs: 20 s for a
million files on 100 servers. An operator who replaced two disks in turn, and waited each time for `up` and
`degraded_stripe_count` 0 as the manual says, lost 3,873 of 50,000 files. Repair, the listing for a restarted
server and each takeover scanned all files too. [repair-planning.md](repair-planning.md) chose the scan because an
index costs 400 insertions per created file; it weighed speed and missed that people act on the result.

## Options

| Option | Verdict |
| --- | --- |
| A new scan for each request | Exact only if no server changes during the scan, and takes seconds |
| A degraded flag per stripe, updated when a server's health changes | Each change visits all replicas of the server, and a takeover changes all servers |
| Count the stripes with data per set of in-sync servers | Chosen |

The counts depend only on journaled state, so standbys keep them and a takeover builds nothing. Health enters at
the query, which visits the sets of the servers that are not up: at most one per peer with two mirrors. With three
mirrors on many servers, the number of sets approaches that of the stripes with data; that was not measured.

Each server also has two sets of file ids, as 64-bit words in a B-tree: all files, for drains, and those with data,
for repairs and listings. With one set, a dead server would have the empty stripes of every small file moved.

## Cost

`ScaleTest` with 4,000 clients, 200 servers and 50,000 files, in CPU seconds of the whole simulation. Three
alternating pairs, on 32 cores with a load average of 90 to 180, so only large differences mean anything.

| Step | Scan | Index |
| --- | --- | --- |
| Listing for a restarted server | 0.43, 0.35, 0.32 | 0.03, 0.02, 0.03 |
| 4,000 commits of every stripe | 0.28, 0.15, 0.15 | 0.29, 0.17, 0.15 |
| 50,000 creates | 4.2, 2.1, 1.9 | 3.8, 3.4, 2.6 |
| Drain of 100,000 empty replicas | 3.7, 2.2, 2.2 | 3.0, 3.1, 3.4 |

Before insertions tried the last word first, creates took 5.0, 5.0 and 5.2 s against 3.7, 3.2 and 3.4 s.

## The index was not enough

- A machine that loses power stays `up` for `failure_timeout`. If its disk is swapped in that time, the exact count
  is 0 as well. `status` therefore calls every server that is up, and waits for the answers or `failure_timeout`.
- Gauges were set every 500 ms, and a standby exported 0 degraded stripes, so during a failover all servers said
  "healthy". They are now computed for each scrape, and a standby omits these. NaN would have spoiled `sum()`. A
  scrape does not call the data servers.

## Why the simulator had missed it

Its scans of a few stripes rested for microseconds, and no run followed the manual's procedure. Runs now replace
every disk in turn, and may shrink the limits that code declares as `SizeLimit`. With the cache restored as a
mutant whose scan rate is such a limit, 20 of 115 seeds lose data; without the calls to the servers, 22 of 91.
