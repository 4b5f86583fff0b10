# The server admits large writes into the network

## Problem

4,000 clients wrote 120 GiB to 200 separate servers in 9.7 to 11.1 s. With 400 GiB they ran at 19 to
20 GiB/s for 16 s, then fell to nearly nothing and had not finished after 100 s.

The clients were idle, all waiting for the same few servers, whose virtual machines got about 60% of their
processors. One of them, in steps of 4 s:

| Written, MiB | 399 | 287 | 108 | 3 | 0 | 1 |
| --- | --- | --- | --- | --- | --- | --- |
| Kernel TCP memory, MiB (pressure at 493) | 42 | 266 | 468 | 541 | 498 | 314 |

In a closed system the work in flight gathers at the slowest server. Neither the client's window nor the
server's credit goes below one batch, and 4,000 batches are 4 GiB. The server reads 256 MiB at a time, so
the rest filled socket buffers until the kernel dropped packets, also those of the frames that held the
receive budget. Clients then closed the silent connections and sent everything again. Any cluster whose
disks are slower than its network would reach the same state.

## Options

| Option | Verdict |
| --- | --- |
| Smaller credits | A client does not know the credit before its first write, and 4,000 of any useful size are too much |
| Small receive buffers | At least two segments for each of 4,000 connections, and a slow single stream. Not built |
| Moving stripes away from the slow server | Adds copies; see [send-window.md](send-window.md) |
| The client asks first, and the server grants a fixed number of bytes at a time | Chosen |

RESERVE costs a round trip, so small writes and lightly loaded servers skip it: each WRITE reply gives the
connection its share of 64 MiB for one second. It is only flow control; a WRITE without a reservation is
served, and no promise depends on it. An abandoned reservation is released, because the queue at a server
that clients are leaving would otherwise drain only at the rate of its timeouts.

## Result

| Run | Outcome |
| --- | --- |
| 4,000 clients, 20 servers, 40 GiB | 24.9 s; at most 28 MiB of TCP memory on the four servers sampled; no false report |
| The same with 16 GiB, one server's link capped so that it needs 23 s | 30.4 s |
| 4,000 clients, 200 servers, 400 GiB | 49.8 s, at a steady 15 GiB/s for the first 22 s |

The last run was on other machines, with 775 client machines in place of 198, so its lower peak says
nothing about the cost of RESERVE. Measured alone, it is about 3% ([separate-machines.md](separate-machines.md)).
The replies of a slow server to 4,000 readers have no such limit yet.

A variable number of granted bytes was tried and reverted: see [receive-window.md](receive-window.md).
