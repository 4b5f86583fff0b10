# Commits that list hundreds of stripes

## Problem

In a strided checkpoint of 2 TB, each of the 16,000 commits lists nearly all 800 stripes. Scaled-down runs list about 90, and hid the cost.
`commit_benchmark` sends full-size lists from 4,000 stub mounts to a real metadata server with 200 stub data servers. It times the logic lock.

| A commit did, for each stripe | Replaced by |
| --- | --- |
| Computed its replicas from the ring three times: for the acknowledgements, the quorum and the servers' byte counts | A cache of the stripes with a quorum. If all of the file's servers have acknowledged, no stripe is visited. |
| Updated those byte counts, also if the commit did not list the stripe. That was over half of a commit with one stripe. | The growth of up to 64 files is counted when the counts are read |
| Stored a pending record of 32 bytes | 8 bytes, which refer to one row per commit |
| Sent that record to each replica, about 5 bytes each time | Each server gets a row once, and 1 to 4 bits per replica |
| Took 3 bytes of the request and of the journal | 1 to 4 bits |

## Options

| Option | Verdict |
| --- | --- |
| No batch counts in the commit | Not built. A replica on an old disk could not tell that it lacks a transaction's last batch. So some bits per stripe must pass through the metadata server. |
| Run-length encoding | Not built. The counts of a strided writer depend on when its buffer fills, so they vary between 1 and 4. |
| One version per file, and one record stream for all servers | Not built. Each server would receive the counts of all stripes: 1.3 GB in place of 30 MB. Restores and stored logs rely on stripe versions. |
| Keep the packed counts, and transpose them for each update | Not built. It would save the append, about a third of what still grows with stripes, but finding a version and trimming need a scan. |
| Per-stripe references to shared rows | Chosen. Versions, snapshots and the replicas' logs are unchanged. |

## Results

Idle machine with 32 cores, three alternating runs, commit 07f9bbdd against the same with these changes and those of [restart-reads](restart-reads.md).
Seconds under the logic lock:

| 4,000 mounts, four files of 800 stripes | Before | After |
| --- | --- | --- |
| Commits that list 800 stripes | 3.66, 4.08, 3.56 | 0.65, 0.64, 0.71 |
| 125 stripes | 1.51, 1.51, 1.35 | 0.46, 0.36, 0.46 |
| 1 stripe | 0.87, 0.80, 0.79 | 0.29, 0.29, 0.29 |
| 800 stripes, spread over 5 s | 4.95, 5.49, 4.79 | 1.93, 1.95, 1.96 |
| With 800 stripes in all: opens, stamp leases, commits, closes | 4.37, 4.90, 4.26 | **1.36, 1.23, 1.43** |
| Journal; updates to data servers, MB | 39; 141 | 9; 30 |
| Recall of 4,000 library clients on 200 real servers | 0.54, 0.39, 0.59 | 0.38, 0.34, 0.36 |
| Failover with 50,000 layouts, `outage_s` | 1.27, 1.49, 1.29 | 1.34, 1.26, 1.26 |

The changes were measured only together. The row with one stripe shows the gain of the deferred byte counts nearly by itself.

**The target of 1 s is missed.** 0.9 s do not depend on stripes: 64,000 requests and up to 16,000 margin callbacks, at about 11 us each.
A stripe still costs 30 ns per commit, in place of 220: cache misses in the append and in the encoding for two mirrors.

Commits that are spread out cost more, because each round of updates visits all 6,400 replicas, ten times a second, and each replica is reported and trimmed.
That is a load and no wait. Longer rounds for files without readers would remove most of it; they were not built.

## The open that took 49.5 s

That run's logs were not kept, and later runs on 303 machines had at most 6.3 s, so the cause is inferred. The benchmark reproduces such times when a
token bucket limits the packets of all its connections and drops the excess. The machine was loaded.

| Packets per second | Opens, s | Connections made, of 4,200 needed |
| --- | --- | --- |
| 35,000 | 4.1 | |
| 18,000 | 8.1, 7.0 | 5,900 |
| 13,000 | 20.6, 17.9 | 15,200, 12,500 |
| 9,000 | None within 170 s. This is below the idle load of renewals, probes and heartbeats. | 76,000 |

A client that waits sends a probe every 0.5 s, and replaces its connection after 3 s without an answer. Both add packets, and the replacement loses the
request's position in the queue of paced opens. A client whose opens were more than 2 s apart also joined that queue again for each file.

| At 13,000 packets per second | Opens, s |
| --- | --- |
| Replacement after 10 s | 12.4 |
| Probes after 1.4 s | 11.1 |
| Both | 9.7 |
| Chosen: both, in proportion to the last probe's round trip and the number of clients | 10.9, 10.4, 9.5 |

Fixed delays would lengthen each failover from a hung server by 0.9 s. Now only a congested cluster pays that. A client also waits in the queue at most once per burst;
that rule has a test, and was not measured by itself.
