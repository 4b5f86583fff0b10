# Many small batches

One virtual machine with 32 cores. "Before" is commit bff5753.

## Overload cost leases

4,000 clients in 32 processes wrote 1 GiB to 200 servers in records of 262 B. That is 3.2 million batches of
one or two records. Leases expired and writes failed, with no fault injected.

The smallest case that always failed has 4 servers, a lease of 1 s, and 96 clients in one process on one
core. Each writes 64 KiB to a file with 1,024 stripes of 64 B. It is now a cluster test.

| Cause | Change |
| --- | --- |
| A batch of any size took a page of 4 KiB | Up to 2 KiB, the payload is a string |
| Each session sealed a window's worth of aged batches, although all share the window | They count together |
| The limits counted bytes, so the smallest window admitted 4,000 tiny WRITEs | A batch counts as at least 4 KiB |
| A commit started the tasks of all its batches, 4 KiB for each | At most 4,096 batches per pool have them |
| A renewal and its reply shared I/O threads and the lock's queue with file data | MDS connections have their own thread and queue |
| All due timers ran in one critical section, in order | At most 10 ms at a time, the renewal's first |
| The next renewal was timed from the processing of the last reply | It is timed from the request |

That case, three runs each, in parallel on a busy machine:

| Variant | Runs that lost a lease | Peak resident size, MiB |
| --- | --- | --- |
| Before | 3 | |
| All changes | 0; also with leases of 250 and 100 ms, one run each | 203 to 207 |
| Without the limit of 4,096 batches | 0 | 455 |
| Also without the string | 0 | 837 |
| Without that limit and without the MDS thread | 1 | 455 |

A sealed batch that waits for its turn still costs about 1.7 KiB. The other changes were not measured alone.

Wrong guess: that priorities suffice. With them, the verification of a slightly larger case did not finish and
still lost a lease once. Its 131,000 concurrent READs each polled on a timer, and timers overtake replies. A
pool now runs at most 4,096 reads too, which took their CPU time from 15 s or more to 2 s for 98,000.

The full case, once, before the two limits of 4,096: verified, with a stall of 57 s, 7.6 million WRITEs and
at most 195 MiB per client process. With all changes of this entry it lost no lease in two runs on a noisy
host. The first was ended after 130 s and 5.2 million WRITEs. The second was verified, with a stall of 93 s
and 6.6 million WRITEs, while the host took 19% of the CPU time. With 1,000 clients and 50 servers, the two
versions were equal: 2.94 and 2.86 s for the earlier one, 3.07 and 2.82 s for the later.

## The cost of a small WRITE

With 4,000 clients, 200 stripes and 16 GiB, no two records of a client share a batch: every record of
47,008 B is two WRITEs and two replies. These are totals divided by WRITEs, so they include opens and commits.

| Per WRITE | 4,700 B, 50 servers, tmpfs | 47,008 B, 200 servers, disk, 6 GiB |
| --- | --- | --- |
| Client CPU, us | 33 | 220 to 310, a third of it in page faults at first |
| Server CPU, us | 51 | 380 to 430, 30% of it in the kernel's workers for `fdatasync` |
| Context switches | 4 | 11 |
| Disk requests | | 0.65 to 0.85; about 3 per group |

With 20 servers on the disk, a server made 4.6 system calls per WRITE: 1.5 `recvmsg`, 1.4 `epoll_wait`, 1.0
for the ring, 0.2 `sendmsg` and 0.4 for wakeups. The client's were not counted.

Wrong guess: that one cost dominates. The profiles are flat: checking the ticket is 1.2% of a server, and
timers are 3.4% of a client. On the disk, 17 to 20 cores are idle after the first two seconds. In one series
of 6 GiB, strided reached 493 MiB/s and segmented 555.

**The disk thread no longer wakes itself (kept).** System calls per WRITE fell from 4.6 to 4.1. Server CPU on
tmpfs, alternating: 3.5, 3.8 and 3.5 s before; 3.2, 3.4 and 3.4 s after.

**A writer that turns to another file sends the first one's partial batches, once per handle (kept).** Sessions
that share a window also share the limit on sealed batches. That alone left the memory of a segmented
checkpoint at 557 MiB, because nothing was sealed before the close. Both together:

| Workload | Stall without, s | With | Client CPU without, s | With | Disk requests without | With |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 clients, strided, 8 GiB | 12.6 | 12.7, 12.1 | 88 | 83, 68 | 232,000 | 199,000, 169,000 |
| The same, 16 GiB | ended after 80, at 55% | 43.6 | | 207 | 603,000 until then | 466,000 |
| Segmented, 16 GiB | 41.5 | 33.9 | 230 | 99 | 267,000 | 254,000 |
| 32 clients, 8 servers, strided, 2 GiB | 2.9, 2.7, 3.4 | 2.7, 2.9, 3.1 | 17, 14, 16 | 7, 11, 13 | 7,000, 6,800, 8,100 | 6,100, 6,400, 6,900 |

The runs with 4,000 clients skipped the verification. A client process peaked at 468 MiB instead of 777 in the
third row. The last three rows ran on a noisy host, which took about a quarter of the CPU time during the
last, so their stalls prove little. In the 43.6 s run, the disk fell from 1,150 to 320 MiB/s after 26 GiB.

| Not kept; strided, 6 GiB, one run each | Stall, s | Without it | Disk requests | Without it |
| --- | --- | --- | --- | --- |
| A small group waits for three times the last one's latency, at most 300 ms | 16.1 | 14.4 | 233,000 | 240,000 |
| The window counts a sixteenth of the storage time | 11.2 | 12.5 | 140,000 | 188,000 |

In the first, disk operations at the end took up to 4 s, and servers were marked down. The second allows a
disk queue of 1.6 s, which is longer than the leader lease if etcd shares the disk.

## Sending small batches in groups

In the case of 262 B records, consecutive records of a client fall into different stripes. So there is one batch
per layout and stripe, 6.4 million WRITEs in all, and neither a longer age nor compact extents can lower that.
A window of 256 to 512 of them was spread over 1,600 logs, and a disk sync or a system call served only a few.

- **Groups.** A batch of up to 128 KiB queues behind the waiting batches of the same stripe, of any handle.
- **Tiny batches wait for the commit**, if there are more than 16 and their mean is below 4 KiB. Otherwise
  write calls and replies compete for the client's lock, and no queue forms in which batches could be grouped.

4,000 clients, 200 servers on one disk, one run each unless listed:

| Workload | Variant | Stall, s | Server CPU with the read, s | Disk writes | Read, MiB/s |
| --- | --- | --- | --- | --- | --- |
| 262 B, 200 MiB | Before | 8.9 | 172 | 471,000 | 83 |
| | Groups | 9.0 | 169 | 418,000 | 83 |
| | Both | 7.2 | 127 | 338,000 | 97 |
| | Both, 512 running batches per pool in place of 4,096 | 7.4 | 121 | 341,000 | 120 |
| | Also no RESERVE up to 4 KiB | 7.2 | 127 | 354,000 | 116 |
| The same, 1,024 records per call | Before | 9.1 | 186 | 424,000 | 95 |
| | Groups, 512 batches, no RESERVE | 4.5 | 84 | 194,000 | 173 |
| 262 B, 1 GiB | Groups | 38.7 | 727 | 2,269,000 | 87 |
| | Both | 27.7 | 434 | 1,217,000 | 207 |
| 47,008 B, 2 GiB | Before | 4.5, 4.4, 4.4 | 78, 71, 72 | 82,000, 74,000, 77,000 | 756, 771, 783 |
| | Both | 3.6, 4.2, 4.1 | 51, 60, 63 | 65,000, 67,000, 55,000 | 834, 823, 761 |

"Both" is the version in use. "Before" also lacks four unrelated changes, and was not repeated with 1 GiB. In
that case a client process peaks at 208 MiB instead of 137. Wrong guess: that groups alone would do.

The run is now bound by the 32 cores: 372 s of client CPU and most of the servers' 434 s. The profile is flat,
mostly the tasks and index entries of each batch. One frame for several batches was not built: groups already
share system calls, each batch would keep its ticket and log entry, and a client with its own connections has only
two batches per server and file.

## Slow reads of a strided checkpoint

A log holds records in the order of their arrival, so a contiguous reader causes one disk request per record.
In two reads at 1,170 and 1,230 MiB/s, the device's queue was full (254 of 256) and it served 32,000 to 37,000
requests of 45 KiB per second. Four reads at 590 to 680 MiB/s followed writes that were slow too (12 to 16 s
instead of 8.8 s); in the one that was profiled, two thirds of the CPU time were idle. So the device's request
rate is the likely cause. Its read counters were not recorded during a slow read.
