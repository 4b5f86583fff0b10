# Servers that are degraded while their heartbeats continue

## Problem

A data server that was cut off from its clients was reported after 5 s; the target is 3 s of added
stall. A slow disk was not detected at all, so one disk set the pace of every checkpoint. In the other
direction, overloaded clients reported healthy servers, and each report moved replicas.

## A server that clients cannot reach

Runs with 4,000 clients and 200 servers on 16 cores of a machine with a load average of 100 to 390
served as the test for false alarms. Every one of them ended with expired leases, also without these
changes, so they show only which rules misfire.

| Rule for acting on one missed PING (2 s) | Result |
| --- | --- |
| The server had no writes since its previous heartbeat | 628 false alarms: under overload starved clients leave servers idle |
| No writes for 1 s, and at most two servers suspected in the cluster | 2 false alarms |
| Also at most two silent links in the reporting process (chosen) | 0 |

The client does not close its connections on a suspicion, so a false one costs no retransmission. The
verdict after 5 s still misfired in those runs (44 reports before, 2 to 216 after; the load differed).
It now needs half of the file's writers, an idle server, or 8 s of repetition.

## A slow disk

| Signal | Verdict |
| --- | --- |
| Write latency against the other servers | Rejected: credits let the slowest server collect a second of backlog, however small its lag |
| Utilization against servers with a comparable rate, both as moving averages | Failed in simulation: it moved a server that was only twice as slow, because group commit finishes bytes in bursts |
| Also bytes per second of backlog, sampled only when writes finish | Chosen |

Simulated checkpoint of 96 MiB on six disks of 16 MiB/s, with the fault after 0.3 s
(`degraded_server_test.cpp`):

| One server is | Stall |
| --- | --- |
| Healthy | 2.02 s |
| Cut off from the clients | 4.44 s |
| 10, 30, 100 times slower | 4.04, 4.11, 4.22 s; 17 s or more if it kept its stripes |

Hedged reads already handled a slow disk: the mean latency of a 64 KiB read is 4.8 to 6.9 ms, against
4 ms on a healthy one.
