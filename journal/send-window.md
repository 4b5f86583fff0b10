# Congestion control for thousands of writers

## Problem

The first run on separate machines had 200 clients and 10 data servers, on virtual machines with 2 cores
and a tunnelled network. Plain TCP moved a checkpoint's 6 GiB to two mirrors in 3.8 s. The median client
needed 5.4 s, and the stall was 34.7, 16.3, 35.9 and 27.9 s. On loopback there had been no such tail.

Every client had all its data in flight at once: 4 MiB of initial credit on each connection. The client
machines retransmitted tens of thousands of segments, and the servers hardly any.

## What was tried

Stalls in seconds, 6 GiB, two checkpoints in a row, one session:

| Client window | Congestion control | Stalls |
| --- | --- | --- |
| None | BBR, the machines' default | 34.7, 16.3; 8.9 |
| 2 MiB or more, 100 ms | BBR | 9.3, 6.8 |
| 1 MiB or more, 30 ms | BBR | 8.7, 6.4 |
| None | BBR, 256 KiB send buffers | 5.8, 5.6 |
| None | CUBIC | 5.5, 5.3 |
| 2 MiB or more, 100 ms | CUBIC | 5.7, 6.0 |

Wrong guess: that the window would remove the tail. At this size CUBIC did it alone, and the window cost
about 7%. The likely cause is that BBR keeps a low rate estimate for a connection that lost packets; no
slow connection was caught in the act. Connections now leave BBR and keep any other algorithm, such as
DCTCP.

The window matters with more connections per machine. With CUBIC:

| Clients, data servers, size | Window | Stall, s |
| --- | --- | --- |
| 2,000 on 10 machines, 10, 6 GiB | 2 MiB or more, 100 ms | 17.5 |
| The same | 1 MiB or more, 30 ms | 9.3 |
| 1,000 on 50 machines, 50, 30 GiB, twice | None | No result within 100 s |
| The same, three times | 1 MiB or more, 100 ms | 9.0, 7.5, 8.8 |
| The same | 30 ms | 9.1, 9.2, 7.4 |
| The same | 100 ms, linear retransmission timeouts of at most 1 s | 8.7, 8.0, 7.6 |

The last two are within the noise and were not kept. The 30 ms target halved the readers' p99, from 283
to 131 ms in one run each, but leaves less room for a slow disk flush.

## The rule

Per round trip the window moves towards `size * target / latency + 1 MiB`. The constant gives equal
windows to clients that share a queue. The first version set the target from the lowest latency seen. In
the unit test, clients that started under load then got 25 times the share of an earlier one, so the
target is fixed.

A WRITE gives its permit back after four mean latencies, and one server gets at most half of the window,
so a hung server does not stop the rest. Each such timeout doubles the next; otherwise general congestion
would add a batch per timeout. The write buffer takes sealed batches only up to twice the window, or
16 MiB, because touching fresh memory cost a quarter of the client's CPU time. That minimum is now 4 MiB
([separate-machines.md](separate-machines.md)).

The window alone did not survive 200 servers: see [write-reservations.md](write-reservations.md).

## A cascade of moves

In the first 400 GiB run on 200 servers, the metadata server marked 43 as slow within 70 s, and clients
reported 146 as unreachable. Leaving a server copies what it holds of every open file, which loads the
next one. Now one server in 64 can count as slow at a time, none while it receives a copy, and a minority
of clients can make the cluster leave one server per 8 s. The next run marked 3, and still did not end
within 100 s: the cascade was an effect of the collapse, not its cause.
