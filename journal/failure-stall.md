# The stall that a failed or draining data server adds

## Problem

On separate machines a hung data server added about 6 s to a checkpoint on 50 servers and about 10 s on
200, mostly as a tail before the commits. The target is 3 s, and 10% for a drain.

## Method

Servers that share one disk hide the cause, because a server with more work simply gets more of the disk.
The figures up to "One machine" are therefore simulated: 50 servers with 5 MiB/s each, 100 clients, a stall of about 10 s,
and batches, windows and transfer sizes at 1/16 of their real values. Reads and writes share a disk's
bandwidth unless stated otherwise. With 1,000 clients the old code added the same 5 s. Nothing here has been
confirmed on separate machines.

## Cause

No timeout is involved. The server hung at 5.0 s and was replaced at 6.5 s. 47 servers finished at 10.5 s;
the two replacements stayed saturated until 15.4 s, and every commit waited for them. A file had one stripe
per server, so these two had three replicas to write where the others had two. That adds half of the stall,
whenever the fault occurs. A drain of a written file did the same.

## Results

Stall in seconds for three seeds:

| Case | Before | After |
| --- | --- | --- |
| One file, no fault | 10.4, 10.5, 10.5 | 10.7, 10.6, 10.6 |
| Hung at 2 s | 15.5, 15.5, 15.5 | 12.5, 12.5, 15.9 |
| Hung at 5 s | 15.5, 15.5, 15.5 | 13.5, 13.6, 15.9 |
| Hung at 9 s | 15.6, 15.6, 15.5 | 15.7, 15.7, 16.0 |
| Killed at 5 s | 15.5, 15.5, 15.4 | 13.2, 13.2, 15.7 |
| Drain from 3 s | 15.3, 15.3, 15.4 | 10.7, 10.7, 10.7 |
| Four files, no fault | 10.5, 10.6, 10.6 | 10.8, 10.8, 10.8 |
| Hung at 5 s | 13.0, 12.0, 13.2 | 12.2, 12.1, 12.6 |
| Hung at 9 s | 13.1, 12.0, 12.8 | 13.2, 12.2, 13.0 |
| Drain from 1 s, with 16 older files | 12.4, 12.4, 13.5 | 11.5, 11.5, 11.6 |

With 200 servers and one file, in one run each, the stall without a fault rose from 10.7 to 10.8 s. With a
hang at 5 s it fell from 15.9 to 13.5 s, or from 15.8 to 12.3 s if reads take no write bandwidth, as when the
network is the limit.

## Options for a failure

One file, hung at 5 s, 10 MiB/s per server, one run each; 10.3 s without a fault:

| Option | Stall, s | Verdict |
| --- | --- | --- |
| None | 15.4 | |
| One stripe less than servers | 13.2 | Chosen from 50 servers on; costs 1/N of the bandwidth |
| Two idle servers | 13.2; 12.0 with free reads | Chosen from 100 servers on; costs 2/N |
| Two or four stripes per server | 12.9, 12.5 | Left to `--stripe-count`: it multiplies placements, commit records and logs, and shrinks strided batches, in every checkpoint. That cost was not measured |
| 24 transfers in flight per copy instead of 6 | No change, on 10 servers with 64 MiB/s | Not kept |

- Four stripes per server first gained less (13.4 s, against 12.7 s now, at 5 MiB/s). All stripes used one
  distance on the ring, so two peers supplied every copy. Each round of stripes now has its own distance.
- With one stripe less, the third seed got worse: 20.1 s for a hang at 9 s. Wrong guess: that its distance was
  half of the ring, so that one peer supplied both copies. That distance is now excluded, but it was not the
  cause. The times fit a failed server whose peer is one of the two with room, and became source and target.
  Sources and targets of a written file now count twice when targets are chosen. About 2 in N failures are of
  that kind, and cost as much as without spares.

## Drain and rebalance

Written files now move after their last close, or after `move_delay`. That alone removes the cost in the case
with one file. With 32 older files it still left 18.9 s, against about 12.4 s without a drain: each target
limited itself to 4%, but the draining server was the source for most of them. With the same limit at the
source it was 12.8 s. The source refuses instead of queueing, so that a deferred transfer holds no memory
on the target and can become urgent.

## One machine

8 servers on one disk, 32 clients, 4 GiB, the fault at 30%, alternating, before the last two rules for
distances and sources. The differences are within the disk's noise.

| Stall, s | No fault | Paused | Drain |
| --- | --- | --- | --- |
| Before | 6.0, 3.9, 6.0 | 7.4, 4.9, 5.6 | 5.2, 6.5, 5.9 |
| After | 4.8, 4.6, 4.8 | 4.7, 6.2, 5.4 | 4.9, 5.2; the third run was cut off by the script's time limit |

## Not explained

A paused server once added 7.0 to 7.6 s in three runs with 32 clients and 8 servers on one machine. The same
code on the same kernel release (6.18) added 0.2 to 1.5 s in nine runs, at three fault times, also after a
kill and a drain. A pause before the clients connect adds about 5 s to the benchmark's run time and nothing
to its stall. One mechanism that could give such a delay was removed, without evidence that it did: stalled
disks on a quarter of the servers multiplied the timeout of a silent one by ten.

Real servers behind per-port rate limits on loopback (50 servers, 1,000 clients) showed no clear difference:
11.5 and 11.7 s before and 11.5 s twice after with a pause, 10.6 to 11.6 s without. Three replicas need 12.6 s
at that rate, so the limits evidently missed the copies.

## Real servers behind rate limits

`tools/link_limited_stall.py` gives each server a network namespace and a token bucket in each direction, on
tmpfs. Unless stated: 50 servers at 16 MiB/s, 10 separately connected clients per server, segmented, and 10 s
of data per link. Two or three such clusters ran at once on 32 cores, which were 12 to 60% idle. Every run was
verified. Each figure is one run, and runs of one case differ by up to 1.2 s.

| Stall, s | Four files | One file | One file, 200 stripes |
| --- | --- | --- | --- |
| No fault | 12.0, 11.9, 11.7 | 12.6, 12.5 | 11.9 |
| Killed after 10, 50, 95% of the bytes | 13.4, 13.1, 13.0 | 13.7, 15.3, 17.7 | |
| Hung after 10, 50% | 13.3, 12.9 | 14.2, 14.0 | |
| Hung after 95% | 14.0, 14.6, 13.4; after 99%, 13.9 | 17.6 | 12.8 |
| Drain | 11.5 | 12.0 | |
| Rebalance onto an empty server | 11.7 | 12.7 | |

| Other clusters, four files | No fault | Hung after 95% | Drain | Rebalance |
| --- | --- | --- | --- | --- |
| 200 servers at 8 MiB/s, 1,000 clients | 13.2 | 14.2 | | |
| 10 servers at 112 MiB/s | 10.6 | 13.8; one file, after 50%: 15.7 | 10.8 | 11.2; one file: 11.0 |

### The share of the link rate without a fault

| Link, clients per server | 10 servers | 50 | 200 |
| --- | --- | --- | --- |
| 8 MiB/s, 5 | 78% | 79% | 76% |
| 16 MiB/s, 20 | 91% | 84% | |
| 112 MiB/s, 10 | 94% | | |

Packet headers take 1%, and spares up to 2%. The rest is a ramp and a tail of about a second, and, with few
clients, moments in which no client has a batch for some server. A batch takes 125 ms at 8 MiB/s, which
probably magnifies both. The processors do not suffice for 200 servers with faster links.

The rate over time separates those losses. 50 servers at 32 MiB/s with 1,000 clients reached 88 and 89%: the links ran
at 99% for two seconds and then at about 95%, and the busiest server received 4% more than an even share. With queues of
seconds in place of 50 ms, 40 servers with 1,200 clients held 99% and reached 96%. So dropped packets are the likely cause
of that lower plateau, although the two runs differ in more than the queue.

4,000 separately connected clients on 200 servers at 8 MiB/s reached 69%, with 15 s of data. The links ran at 97 to 99% in
the middle. Before that, all 32 cores were busy for about 5 s, above all with clearing new pages. And a file had only 15.2 units
per stripe, while the busiest server received 12% more than an even share. Neither would matter at full size, but
this machine cannot show that.

### The rate of one copy

A late failure waits for a copy, so its rate matters where links are fast. With 6 servers, two copies ran at about 350 MiB/s
each on tmpfs, where the target's thread spent its time in the first touch of new pages, and at 450 to 750 MiB/s each on the
disk, which also served their reads. No limit of the copy's own pipeline showed, and it was left as it is.

### Copies of different files

Four files need eight copies of 1.3 s each, and two on one link take twice as long. With independent random
rings, two sources coincide in about 40% of the failures on 50 servers and 11% on 200. Now files that are
written together share one ring with different distances, and targets are chosen by their copies of all files.
The two rules were not timed separately.

| Four files, fault after 95% | Before, s | After, s |
| --- | --- | --- |
| Hung | 14.1, 15.4, 14.6, 13.7 | 14.0, 14.6, 13.4 |
| Killed | 13.7 | 13.0 |

That is within the noise, apart from the worst run; the interface counters show the shared links directly. The
first version counted copies only in the scheduled planning pass. It took 14.6 s, with one server as source and
target, probably because the census planned a file first. The counts now apply on every path. The kills, the
earlier hangs and the faults with one file on 50 servers ran with that first version.

### What failed

- With 32 MiB/s, 1,500 B packets and four clients per server, on a loaded machine, the stall without a fault
  was 15.9 s. Four clusters at once also saturated the processors. One run takes about 90 s of CPU time.
- Four stripes per server as the default would meet the target with one file. With 200 servers it made no
  clear difference to the fixed cost of 4,000 clients (0.96, 1.27, 1.17 s against 1.30, 1.06, 1.26 s). But a
  strided checkpoint of 100 clients on tmpfs took 1.52, 1.60 and 1.48 s against 1.91 (the first run after the
  start), 1.27 and 1.24 s, and the placement of every file, however small, is four times as large. Not chosen.
- The background share is 4% of an estimate that starts at 256 MiB/s, and at least 4 MiB/s, so it is far more
  than 4% of a slow link. It was left, because no drain or rebalance added more than 6%.

## What remains

A checkpoint in one file that loses a server late waits for the copy of a whole replica, half of the stall. No
scheduling can shorten that, because the only other copy is behind one link. Below 50 servers, or with as many
failure domains as mirrors, it holds at any fault time. Below 17 servers, the eight copies of four files
cannot all have their own source and target.
