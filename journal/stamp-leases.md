# Order without a wait per call

## Problem

A write call on a shared file waited for the width W of the clock interval ([write-ordering.md](write-ordering.md)). That is
20 us on loopback and a round trip on a network. Behind 2 ms, rows of 4 kB reached 3% of the rate of large calls. No
linearizable write can be faster unless its client owns the bytes.

## Options

| Option | Verdict |
| --- | --- |
| Exclusive segments for each row | A ticket, a journal record and a recall for millions of ranges |
| Leased writes stamp `latest`, and all others `latest` plus a margin | The first design. Stamps lie in the future, and the margin must be known before any of them, so it is fixed early and journaled. Not built |
| Leased writes stamp `latest` less the margin, and all others wait that much longer | Chosen. Ordinary stamps are unchanged, so the margin can rise at any time and needs no journal |
| A fixed margin for each file with several writers | Files without a pattern would always pay it, and a width that grows under load would outgrow it |
| Ordinary writers renew their knowledge of the margin | A request per writer and period, and a rise takes a period |
| A callback when the margin rises | Chosen. It is sent about once per writer and file |

## What it gains

16 ranks, 4 mounts and 8 data servers on one disk, 4 files, a round trip of 2 ms, on an idle virtual machine with 32 cores. Old
and new ran alternately. The process that delays the packets probably limits large calls: tmpfs was no faster. MiB/s:

| Pattern | 1 GiB, before | 1 GiB, after | 4 GiB, after | Share of large calls, 4 GiB |
| --- | --- | --- | --- | --- |
| Segmented, 1 to 16 MiB | 728, 781, 808 | 664, 825, 742 | 906, 852, 892 | |
| Segmented, 8 KiB | 43, 42, 42 | 602, 674, 526 | 793, 796, 694 | 88, 93, 78% |
| Strided, 47,008 B | 285, 288, 285 | 760, 792, 748 | 869, 938, 884 | 96, 110, 99% |
| Grid, 3,992 B | 27, 27, 27 | 440, 526, 442 | 557, 591, 545 | 61, 69, 61% |

What remains is FUSE. In a profile of a grid on a loaded machine, the write handler took 13% of a mount's time, and task switches
and the wake-up of the caller 38%. A single rank that extends the file adds 9% for the check of `RWF_APPEND`
([fuse-appends.md](fuse-appends.md)).

## What it costs

A random 4 KiB write in the same runs took 2.3 ms before, 2.3 ms on a file without leases, and 6.3 to 6.4 ms beside a
sequential writer. A holder asks for 1.125 W and the server rises to 1.5 times that, so that few rises are needed. Each prediction
that ends early doubles the evidence that the next one needs, so short runs do not keep a margin alive.

CPU time of the metadata server in `scale_test`, when all clients ask at once (one run, on a loaded machine). A holder renews once a
second, and when it has used a quarter of its window.

| Pattern | 4,000 clients: first leases with the callbacks; renewals | 16,000 clients |
| --- | --- | --- |
| Segments | 0.09 s; 0.03 s | 0.47 s; 0.15 s |
| Records | 0.08 s; 0.03 s | 0.39 s; 0.12 s |
| Tiles | 0.10 s; 0.04 s | 0.44 s; 0.23 s |
| Tiles in padded planes | 0.10 s; 0.05 s | 0.50 s; 0.34 s |
| A stride for each rank, one index group per stride | 0.43 s; 0.89 s | 15.7 s; 69 s |
| The same, with at most 64 groups | 0.10 s; 0.04 s | 0.41 s; 0.15 s |

A search among other moduli than its own is still linear, for example while ranks change from one pattern to another. Its steps only
compare two windows. With 4,000 clients, half of them in each of two arrays with different strides, the first leases took 0.17 s and a
round of renewals 0.13 s, where one array took 0.11 and 0.04 (one run, on a loaded machine). That did not justify a second index.

`WriteHistory`, which predicts the space that a handle needs, was not merged with `PatternDetector`. It guesses from the second call and
for any period up to 256, because a wrong guess costs only unused space. The detector waits for a third call and knows fewer shapes, because
a wrong lease delays a neighbour. One class would have to give up one of the two.

## Predicting

A client does not know where its segment or tile ends, so it asks for 32 times the distance that it has covered. That reaches into
its neighbour's bytes. A cap by the measured rate would not help when a segment takes less time than a lease, and the neighbour
would wait on every call until the holder closed the file. So a conflict makes the holder that is further from the byte trim its lease.

A tile's height shows only at the first row of its second plane. A client therefore remembers its patterns by their first offset,
and the next file costs at most 2 waits per rank in the simulator, where the first may cost 21. That was not timed by itself.

## Wrong guesses

- That leased stamps could use the client's one increasing counter. Any ordinary write of another rank on the mount would
  then make the next leased call wait. They increase per layout. Relaxed writes still raise a floor for the whole client.
- That a writer could confirm a margin at once. A call that it stamped without the margin may lie in the future, beyond the lease's start.
- That the margin already granted would do for a client with a wider interval. It then waited on each call until its renewal.
- That random simulation would cover the rules. Its delays are symmetric, and of eight mutants it caught three in 100 seeds with regular
  writes. Four of the others need one client whose `latest` is far ahead or whose margin is large, which the scenarios now arrange.
