# The design of the benchmarks

## Problem

The stall must measure leasefs and not the benchmark, with up to 16,000 clients on one machine or
4,000 on 800 machines, and every byte must be verified without a copy of the checkpoint in memory.

## Test data

| Option | Cost in the timed phase | Detects | Verdict |
| --- | --- | --- | --- |
| Hash or encrypt each offset while writing | About 1 core-second per GiB, as much as the write path | Everything | Would be measured as stall |
| Generate each rank's data beforehand | None | Everything | Memory equal to the checkpoint |
| One buffer, with the offset stamped every 4 KiB | A store per block, and a private copy per rank | Nothing within a block | Blind for 48-byte records |
| One stream with a prime period, used in place | None; verification is `memcmp` | Any shift that is not a multiple of the period | Chosen |

Only the chosen option was built; the costs of the others are estimates. The period, 16,777,259, is
the first prime above the largest write call, so a call is always one contiguous view. Its weakness is
that 32 MiB of source data is more likely to be in a cache than a real model's state.

## Threads or coroutines as clients

Coroutines on the library's runtime would avoid a context switch per call, and could open and close all
files at once. Threads with blocking calls were chosen: that is how applications use the library,
comparisons run in parallel without further work, and one program serves both the library and mounts.
The price is that the fixed cost includes four opens and four closes in sequence.

## Barriers

Workers report to their machine's parent process and those to the coordinator, which is the only one to
read a clock. A rank can arrive at several barriers in advance. That one feature lets readers, the
deletion of old checkpoints and the background load of `recall` and `failover` run until a phase ends
without ever delaying it.

The cluster's own RPC layer was not used, because listening requires the server key, which client
machines must not have.

## Different clients for verification

Shifting the decomposition among the same clients cannot guarantee that no client reads its own bytes:
with strided writes, every large read contains some. So each rank disconnects and verifies as a new
client, which then writes the next repeat.

## What the first large runs found

All of these ran on a machine that other work kept fully busy, so CPU times are more reliable than
durations, and most figures are from one run.

| Symptom | Cause | Change tried | Result |
| --- | --- | --- | --- |
| 16,000 clients cannot connect within 30 s | One accept per turn of a busy I/O thread overflowed the listen backlog 28,000 times | Drain the backlog | No overflow; connected in 7 s |
| An overloaded metadata server gets more load | Each waiting client probes it four times a second | Scale the delays with the probe round trip | Client CPU from 197 and 237 s to 121 s |
| `malloc` is 15% of the metadata server's profile | glibc's allocator | jemalloc; mimalloc | Server CPU from 57 s to 39 s; to 50 s |
| A killed job with 42,000 layouts adds 630 MiB | An abort record per layout and stripe | See [batched-aborts.md](batched-aborts.md) | |
| Unplanned takeovers above 400,000 layouts | RENEW costs 2 to 5 us per layout, under the runtime's mutex | Serialize each layout at once, and let a starved thread take the mutex first | No client expired, against 2,500 before; still four unplanned takeovers |

The last two changes were not measured separately under overload. I guessed that allocation dominated
RENEW, but serializing at once saved no CPU time by itself: the cost is cache misses. Only a renewal
whose cost does not grow with the number of layouts would remove that limit.
