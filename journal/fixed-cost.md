# The commit tail and the fixed cost of a checkpoint

All runs had 4,000 clients and 200 data servers on one machine with 32 cores. "Before" is commit d5f4882.

## Commits that list every stripe

A strided checkpoint with records of 262 B makes every client write every stripe, but does not isolate the
commits. Its 3.2 million batches kept the client processes, of 125 sessions each, in page faults until their
leases expired, and the run failed. The MDS was almost idle. See
[small-batches.md](small-batches.md).

A temporary program therefore sent only the 16,000 commits, each with every stripe and batch counts of 0.
The logic thread was saturated, at 50 us per commit. About a quarter went into the stream of stripe records,
12% into appending them to the stripes and 7% into the checks of I1.

Records are now serialized at once from a reused message, the mirrors of a stripe share the bytes, and a
trim keeps the capacity of a stripe that is still written. Three alternating runs of two bursts on a quiet
machine, in seconds; the changes were not measured separately:

| Before | After |
| --- | --- |
| 0.76, 0.68; 0.81, 0.86; 0.56, 0.66 | 0.82, 0.75; 0.55, 0.49; 0.57, 0.54 |

The median falls by 23%, but the ranges overlap. The MDS's CPU time thus does not explain a tail of several
seconds. A takeover can, and so can a slow etcd: a checkpoint ends with about six appends in sequence, and
each took 0.4 to 0.6 s while 1,000 clients wrote records of 1,048 B to data servers on etcd's disk.

Holding the stream back until a burst ends was not built, because readers would wait for it.

## 4 KiB to each of 4 files

The target of 0.5 s is missed, and nothing here moved it. Three alternating runs of three checkpoints:

| Before | After |
| --- | --- |
| 0.92, 0.87, 0.87; 0.77, 0.96, 0.83; 0.84, 0.67, 0.75 | 0.90, 0.95, 0.88; 0.80, 0.81, 0.69; 0.72, 0.66, 0.80 |

On a noisy host, both versions took 1.3 to 2.3 s.

Wrong guess: that the MDS bounds it. Its logic thread is 60% busy. A checkpoint costs about 17 s of CPU time,
which is 0.53 s of all 32 cores: 8 s in the clients, 4 s in the data servers, 2 s in the MDS and 1 s in etcd.
The profiles are flat, apart from wakeups and loopback sends.

Nine checkpoints per variant on a quiet machine, 18 for the first. None was kept.

| Variant | Median, s | Range, s |
| --- | --- | --- |
| Unchanged | 0.84 | 0.70 to 0.94 |
| A: a close sends the partial batches of all files | 0.78 | 0.72 to 0.92 |
| Application threads do not spin for the lock | 0.82 | 0.76 to 0.84 |
| B: with many blocked callers, calls run on an I/O thread | 0.86 | 0.80 to 0.90 |
| C: B with one I/O thread | 0.81 | 0.68 to 0.90 |
| D: `SCHED_BATCH` for the clients' I/O threads | 0.83 | 0.78 to 0.89 |
| Each client process bound to four cores | 0.84 | 0.73 to 0.97 |
| A, C and D | 0.76 | 0.67 to 0.89 |
| E: one I/O thread per DS, `SCHED_BATCH` on servers, longer stream rounds | 0.79 | 0.71 to 0.94 |
| A, C and E | 0.75 | 0.64 to 0.76 |
| The cluster on tmpfs, for comparison | 0.72 | 0.64 to 0.80 |

Huge pages for the heap gained nothing, and made the first checkpoint take 1.5 and 2.0 s.

## Where the calls wait

Wrong guess: that 17 s of CPU time saturate the machine. A timeline shows about 20 of 32 cores busy, while 100
to 280 threads are runnable. The MDS's I/O threads wait in run queues for as long as they run, even on seven
cores shared only with etcd, so this kernel leaves woken threads on busy cores. Temporary timers gave these means
for a stall of 0.65 to 0.77 s; each step occurs four times:

| OPEN | Ordering wait | WRITE to both mirrors | Of that, on the disk | LAYOUTCOMMIT |
| --- | --- | --- | --- | --- |
| 61 ms | 7 ms | 23 ms | 7 ms | 51 ms |

A journal append takes only 3 to 10 ms for some 250 records. The rest of an MDS call is queueing for threads.

The host's speed varied by a factor of two between these series, so only a row's own columns compare. The
benchmark read the data back, but its verdict was not recorded.

| Change, by itself | Without, s | With, s | Verdict |
| --- | --- | --- | --- |
| A close sends the partial batches of all files (A), slow host | 1.18, 1.50, 1.19 | 0.83, 0.99, 0.85 | |
| The same until the send window is full, fast host | 0.65, 0.57, 0.61; 0.65, 0.59, 0.57 | 0.62, 0.55, 0.51; 0.60, 0.60, 0.57 | Kept |
| Kernel timestamps from a connection's first frame | 0.84, 0.74, 0.71; 0.69, 0.70, 0.71 | 0.73, 0.70, 0.66; 0.63, 0.66, 0.69 | Kept; also less code |
| mimalloc in place of jemalloc | 0.73, 0.70, 0.66; 0.63, 0.66, 0.69 | 0.73, 0.73, 0.68; 0.75, 0.69, 0.71 | |
| The MDS's I/O threads poll for 1 ms | 0.83, 0.99, 0.85 | 0.97, 0.85, 0.91 | |
| 16 I/O threads on the MDS in place of 8 | 0.83, 0.99, 0.85 | 0.95, 1.00, 0.89 | |

Timestamps used to begin with a connection's third probe, so a client that had connected in a storm started
with a clock interval of milliseconds.

What remains is spread thinly: wakeups, loopback sends and cold caches. On the data servers, the two largest
items are the first touch of huge pages and ext4 skipping recently deleted inodes when it creates a log.

## The logic thread is the limit after all

The "60% busy" above misled. A scheduler trace shows that the MDS's logic thread hardly sleeps: in a stall of
1.0 s it ran for 544 ms and waited for a core for 342 ms. That hid every gain on the clients and data servers.

| Per client and checkpoint | Count |
| --- | --- |
| Calls to the MDS | 4 OPEN, 4 LAYOUTCOMMIT that also close, 1.0 to 1.2 PROBE, at most 0.2 RENEW |
| Calls to data servers | 8 WRITE |
| Context switches | 40 in the client processes, 12 of them in barriers; 18 on data servers; 4 in etcd; 1.3 on the MDS |

A whole checkpoint also has 4 recalls, no fence and about 930 stream updates. Creating takes 10 to 15 ms and
publishing 15 to 30 ms. Encoding the layout of the OPEN reply is about 1% of the logic thread, so it was left.

The host took up to 15% of the CPU time from this machine, and unchanged code gave 0.83 to 1.18 s. Only the
columns of one row compare. Most rows have fewer than three alternations, so differences below 10% are uncertain.
Every run was verified.

| Change, by itself | Without, s | With, s | Notes |
| --- | --- | --- | --- |
| Benchmark only: ranks sleep through phases without work, and release a file without waiting | 0.76, 0.82, 0.86; 0.88, 0.99 | 0.76, 0.85, 0.83; 0.80, 0.82 | Both columns already lack the 35,000 yields of `std::atomic::wait` |
| Send and receive queues per I/O thread; gRPC sends on its own thread | 0.80, 0.82 | 0.80, 0.93; 0.75, 0.75 | The logic thread's samples fell by 26%; the parts are not separable in the stall |
| `cluster up` gives metadata servers nice -10 | 0.80, 0.93; 0.75, 0.75 | 0.61, 0.69 | Its wait for a core fell to 70 ms. Needs the privilege. |
| No huge page for the first slab of a class below 768 KiB | 0.63, 0.62; 0.57, 0.69 | 0.56, 0.57 | Timed with no huge pages at all; clearing them took 0.8 s of CPU time |
| Drift counts from the last sample; no spinning for the dedicated thread | 0.53, 0.59 | 0.59, 0.54; 0.58, 0.59 | Client CPU time 6.1 to 5.5 s; probes 3,900 and 4,700 to 1,300 and 4,600 |
| Claims resume after a recall in groups of 256 | 0.65, 0.56, 0.62; 0.63, 0.68, 0.72 | 0.52, 0.57, 0.52; 0.61, 0.63, 0.58 | An earlier series showed no gain: 0.54 to 0.59 against 0.53, 0.60 |
| All but the last, with concurrent changes such as the end of TCP pacing | 0.83, 0.84, 1.01; 0.95, 0.90, 0.91 | 0.69, 0.71, 0.78; 0.69, 0.68, 0.67 | |
| All, likewise, on a slower host | 1.00, 1.14, 0.93; 1.12, 1.04, 1.16; 1.18, 1.12, 1.04 | 0.73, 0.81, 0.85; 0.85, 0.79, 0.75; 0.90, 0.80, 0.72 | 25% less |

Before the queues, the holder of the mutex locked each stream and counted its references, on cache lines that an
I/O thread owned. Now it appends to one array per I/O thread. Received frames join a batch only while that waits
for the mutex, so an idle process delays nothing. In one pair of runs with 8 data servers on tmpfs, opening 200,000
layouts went from 3.9 to 3.1 s, closing them from 3.6 to 2.5 s, and a recall from 0.21 to 0.19 s.

| Not kept | Without, s | With, s | Reason |
| --- | --- | --- | --- |
| The caller sends its own small frames, and never spins | 0.80, 0.79 | 0.74, 0.85 | No gain |
| LAYOUTRETURN overtakes the MDS's queue | 0.60 to 0.76 | 0.59 to 0.75 | A quarter to a half fewer opens wait for a recall, but no gain |
| Nice -10 for etcd too | 0.53, 0.60 | 0.58, 0.63 | No gain |
| Nice 19 for data servers | 0.67, 0.68 | 0.68, 0.77 | No gain |
| One I/O thread per DS, and 4 ms of delay per log group | 0.56, 0.57 | 0.54, 0.65 | No gain |
| Lock slices of 1 ms on clients | 0.53, 0.60 | 0.57, 0.60 | No gain |
| The clients' I/O threads pause for 1 ms between rounds | 0.53, 0.60 | 0.53, 0.54 | Would delay every call of a lone client |
| `SCHED_BATCH` for all threads of the benchmark | 0.53, 0.60; 0.67, 0.68 | 0.51, 0.52; 0.61, 0.66 | Improves only the benchmark |

The target is still missed. A checkpoint now costs 10 to 12 s of CPU time, half of it in the clients. The opens
and the last commits are bound by the logic thread, and the writes between them by the cores.

A close still seals the batches of other files. `WriteBuffer::select_file` does not make that redundant: it never
seals the file written last, and seals each other file only once.

## On an idle machine

Alternating, three verified checkpoints per run, as root:

| 433e7cb, s | 85fbb75, s |
| --- | --- |
| 0.68, 0.63, 0.69; 0.68, 0.67, 0.72; 0.64, 0.67, 0.68 | 0.54, 0.54, 0.58; 0.52, 0.50, 0.52; 0.52, 0.58, 0.66 |

The later commit also has the benchmark's cheaper barriers. The removal of their yields was never timed by itself, so
the product's share of this gain is not known.

## Recalls behind the journal

Wrong guess, in all tables above: that two or three runs can show a gain of 5%. Seven runs of one binary, seven
checkpoints each, had means from 0.43 to 0.66 s. So temporary switches in shared memory now selected a random half of the
variants for each of 72 to 120 checkpoints on one cluster. A regression of the stall's logarithm, with terms for the
host's drift, gives each change's own effect. Only the series marked * read the data back. The standard errors are 1.2
to 2.4 points.

| Change, by itself | Stall, % in each series | Verdict |
| --- | --- | --- |
| A recall of just the only-writer status does not wait for the journal | -6.2 | Kept |
| No recall waits if the holder has no running request | -2.3, -0.4*, -3.0 | The holder is usually opening another file |
| LAYOUTRETURN overtakes the MDS's queue | -1.7, +1.4*, +0.2, -2.2, -1.4 | Also reorders a connection's frames |
| Clients that were just answered overtake that queue | -0.4 | |
| The MDS's logic always runs on the dedicated thread | -2.0, -1.6*, -1.7, -1.4, +0.3 | Adds a wakeup to every call when idle |
| That thread polls for 300 us before it releases the lock | +0.9*, +0.6 | |
| The MDS prefetches sessions, clients and queued replies | -0.6, -0.1* | |
| The MDS's I/O threads pause for 0.3 ms between rounds | -0.2 | |
| The clients' pause for 0.5 ms | +0.5 | |
| The data servers' pause for 1.5 ms | +4.3 | |
| A client's logic always runs on the dedicated thread | +2.5 | 5% less client CPU time |
| A client's I/O threads wake the callers in place of that thread | +4.3 | |
| Fewer probes when there are many clients | +0.1 | |
| The ordering wait spins instead of yielding | -0.3 | |
| Turning to another file does not send the batches | +1.7 | |
| No RESERVE up to 8 KiB | +2.0* | |
| Four times the initial send window | -0.2* | |
| Six times the interval between stream updates in a burst | +0.5* | |
| An append waits for returning clients ([small-operations.md](small-operations.md)) | +0.2, +0.3* | |
| Nice -10 for etcd's scheduling group | +10.2 | |
| Nice 10 for those of the data servers | +2.5 | |

Each file's creator is its only writer, so the first other OPEN recalls that status and all later ones wait. The callback
used to wait for the journal, behind thousands of opens of the previous file, in appends of 4 to 17 ms.

The kept change on an idle machine, ten alternating runs of three verified checkpoints on new clusters:

| | Worst of three, s | Median of those | Mean of all 30 |
| --- | --- | --- | --- |
| 244bb4c | 0.60, 0.51, 0.55, 0.52, 0.56, 0.58, 0.56, 0.54, 0.53, 0.57 | 0.551 | 0.515 |
| 33e6cb7 | 0.50, 0.53, 0.54, 0.56, 0.59, 0.52, 0.53, 0.49, 0.54, 0.51 | 0.526 | 0.492 |

The target is still missed in eight runs of ten. In a profile of a stall of 0.48 s, the clients took 4.5 s of CPU time,
the data servers 2.5 s, the active MDS 1.2 s and etcd 0.5 s, and the cores were idle for 40% of the time. The MDS's logic
thread is saturated only for the first 100 ms. In a scheduler trace, disturbed by other processes, the clients' logic and I/O threads ran for 3.0 s, were
preempted 28,000 times and waited for a core for 14 s. A data server spends about 80 us per WRITE of 4 KiB.

`GOMAXPROCS` of 2 or 4 for etcd gained nothing in four alternations: medians of 0.52, 0.41, 0.42, 0.39 and 0.53, 0.43,
0.40, 0.38 s, against 0.52, 0.41, 0.40, 0.39 s. The largest remaining lead is the ordering wait. Omitting it, which breaks
I3, gave a mean of 0.43 s in nine checkpoints, against 0.43 to 0.50 s for the eight other variants of that series. A clock
sample in each OPEN reply would shorten it, and was not built.
