# A combining lock for the runtime

## Problem

With 4,000 clients opening, writing and closing 4 files, the active metadata server used 1.2 cores and held
its mutex about a third of the time, yet requests waited for seconds. The mutex passed between eight I/O
threads that slept on it. On this virtual machine a wakeup costs several microseconds of CPU time, and much
more latency on a busy host. The timer thread and the journal's completions competed as equals, and could
lose the leader lease. Each reply also woke an I/O thread from under the mutex.

## Options

| Option | Verdict |
| --- | --- |
| A fair (ticket) mutex | Not built. It ends starvation, but every hand-over then waits for a wakeup. |
| One I/O thread | Not built. One `sendmsg` on loopback took about 20 us, so 32,000 replies exceed the budget. |
| I/O threads always queue to a logic thread | Not built. Two context switches per request on an idle server. |
| Queue only if the lock is taken | Chosen. |

A thread that finds the lock free runs its callback as before. Otherwise it queues the callback, and the
holder runs it. A holder works for others for at most 200 us and then passes the lock to a dedicated thread,
which keeps it while the load lasts.

- The queue holds 256 callbacks; then the I/O threads block and input stays in the sockets.
- A plain FIFO would put a journal completion behind 200 reclaims of 2,500 layouts each. Synchronous callers
  (timers, etcd, disks) therefore overtake the queue, alternating with it. A connection's frames and its close
  must all go through the FIFO, or the close would overtake them.
- Wakeups are deferred to the end of a slice, and sends are batched per I/O thread.
- Timers of 20 ms or more are rounded up by at most 1/16, so that those of many clients share a wakeup.

## Results

`bench checkpoint --clients 4000 --files 4 --pattern strided --record-size 4K --size 64004K` with 8 data
servers on tmpfs. The metadata servers had 6 cores and everything else 10, all shared with other jobs. Three
alternating runs each. The last column includes connecting and verifying: about 100,000 requests.

| Variant, each with those above | Stall, s | CPU time of the logic thread, s |
| --- | --- | --- |
| Mutex, glibc's allocator | 2.17, 2.11, 2.06 | |
| jemalloc | 2.04, 2.18, 1.97 | |
| Combining lock, timer rounding | 1.56, 1.39, 1.60 | 1.76, 1.43, 1.57 |
| Shared serialized placements, views and server map | 1.45, 1.39, 1.44 | 1.51, 1.48, 1.37 |
| Replies serialized before the journal wait, batched sends, and the smaller changes | 1.45, 1.48, 1.44 | 1.13, 1.03, 1.06 |

From the third row on, the clients' ten cores bound the stall. With 200 data servers on an overloaded machine,
jemalloc and the lock together took the stall from 3.5-6.1 s to 2.2-2.5 s, and the active server's CPU time
from 57 s to 29 s. There, glibc's allocator had 16% of the server's samples. In the table jemalloc by itself
is within the noise.

The logic thread now takes 10 to 14 us per request, in a flat profile of cache misses: a dependent load took
500 ns on this machine under load.

Batching first delayed every send until its slice ended, and a recall of 4,000 layouts is one slice.
Releasing a batch at 32 sends took `bench recall --clients 4000 --file-size 40G` from 0.85, 0.49, 0.40 s to
0.50, 0.35, 0.39 s.

## What did not help

- Huge pages for the heap (`thp:always`): logic thread 3.75, 3.56 s without and 4.00, 3.75 s with them, and
  twice the resident size.
- Holding back the holders' new grants for up to 50 ms, so that a recall's fence is not queued behind them:
  0.57, 0.42, 0.35 s against 0.50, 0.35, 0.39 s.

## A wrong guess

Opens sometimes ran at 4,500 per second instead of 30,000, and a defect in the server was suspected. The
scheduler's statistics showed the logic thread runnable but waiting for three quarters of the time: it
competed with 4,000 client threads and other jobs. Give the metadata servers their own cores before measuring.
