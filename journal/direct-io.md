# Direct or buffered log I/O, and the stripe unit

32 clients, 8 data servers, 4 GiB, segmented; MiB/s. Method and hardware are in
[roofline.md](roofline.md). The variants alternated, while the disk slowed from about 1,200 to 1,000.

## Writes

| | Direct (chosen) | Buffered (`--direct-writes false`) |
| --- | --- | --- |
| One checkpoint | 1,173; 1,003 | 1,177; 1,065 |
| Three in a row | 1,018, 816, 848 (with 64 MiB preallocation) | 1,011, 755, 714 |
| Server CPU for writing and reading once, s | 17; 18 | 24; 23 |
| The first read afterwards | 2,716; 2,712 | 6,244; 5,624 |

fio is usually fastest with buffered writes on this disk, so buffered logs were expected to win. They
write at the same rate with a third more CPU, and fill the page cache with data that is rarely read.
They suit a workload that reads its files straight after writing them.

## Reads

Prototypes in commit ad8b777: `DREAD` reads with `O_DIRECT` from a given size, and `RA=1` enables the
kernel's read-ahead.

| | Buffered, no read-ahead (chosen) | Direct | Kernel read-ahead |
| --- | --- | --- | --- |
| Cold | 2,784 | 2,965 | |
| Second and third read | 5,997; 5,972 | 2,907; 3,053 | |
| First read of three checkpoints | 2,550, 2,961, 2,895 | 3,032, 3,132, 2,913 | 2,984, 2,974, 2,601 |

Cold buffered reads already match fio's direct reads (2,569 to 2,750). Direct reads gain about 6% cold
and lose half of the warm rate.

## Cold reads of strided and grid files

Nothing in this table was kept. 2 GiB, three alternating runs, each series on a new machine; fio reads half of
the same logs directly, in requests of 4 MiB.

| Series | Variant | Grid | Disk requests | Strided | Disk requests |
| --- | --- | --- | --- | --- | --- |
| 1 | fio | 2,929, 3,037, 2,694 | | 2,769, 2,638, 2,655 | |
| 1 | Buffered (chosen) | 2,055, 2,162, 1,874 | 42,000 | 2,322, 2,056, 2,211 | 16,000 |
| 1 | Clients prefer a stripe's first replica | 2,088, 1,879, 1,782 | 43,000 | 2,250, 2,124, 2,140 | 17,500 |
| 1 | Also, the second read in 512 KiB of a log prefetches them | 2,032, 1,930, 1,819 | 14,000 | 2,292, 2,103, 2,101 | 12,500 |
| 2 | fio | 2,421, 2,666, 2,909 | | 2,386, 2,663, 2,712 | |
| 2 | Buffered (chosen) | 1,859, 1,933, 1,887 | 42,000 | 2,132, 2,272, 2,236 | 16,000 |
| 2 | Direct | 1,502, 1,544, 1,802 | 45,000 | 1,977, 1,907, 2,122 | 18,600 |
| 2 | Buffered, second read | 4,301, 4,495, 4,586 | 0 | 4,392, 4,846, 5,183 | 3,400 |

The device is the limit: it is busy throughout, with 200 to 245 requests queued, and reads only 3 to 6%
more than the file. Segmented files reached 87, 80 and 104% of fio in series 2.

Prefetching without the replica preference made both mirrors read everything (grid 584 against 864).
Prefetching at the first read, with a strict preference, gave 1,356 against 1,001 in a single run on a
slow disk, with 3,300 requests. It is the only lead, but it gives up load balancing between mirrors,
and a reader of part of a file would read up to ten times its bytes.

### Chosen: prefetch on the first replica

A prototype, 2 GiB, one run each:

| Variant | Strided | Grid | Disk requests, grid |
| --- | --- | --- | --- |
| Before | 1,876 | 1,930 | 42,600 |
| First replica only; prefetch 1 MiB | 2,254 | 2,184 | 1,750 |
| Also no early hedging | 2,432 | 2,193 | 1,600 |
| The same with 256 KiB | 2,381 | 2,151 | 6,150 |
| Kernel read-ahead instead | 2,094 | 2,041 | 30,700 |

The kept version answers both objections. A client prefers the first replica only after a reply has
reported a scattered READ, and still leaves it under a much higher load, so segmented files are balanced
as before. Prefetching is limited to 16 times the READ, and to once per region, so a cache that is too small
costs one more pass over the log. 4 GiB, each pair on a new machine:

| | Strided | Grid | Disk requests, grid |
| --- | --- | --- | --- |
| Before | 1,213, 1,238, 2,107 | 2,139, 2,253, 1,872 | 85,000 |
| Regions of 512 KiB (chosen) | 2,471, 2,655, 2,226 | 2,512, 2,505, 2,341 | 11,000 |
| 256 KiB (first machine); 1 MiB (second) | 2,573; 2,680 | 2,388; 2,305 | 19,000; 8,800 |

fio read 2,881 on the second machine and 3,092 on the third. The first two strided figures were their
machines' first reads, so they overstate the gain. Strided reads by 4,000 clients were not measured. On a
fourth machine, six reads of each pattern gave 2,266 to 2,433 and 2,053 to 2,333: 79 to 93% and 74 to 89%
of their round's limit.

### The disks read more than the file

`/sys/block/*/stat` showed that every byte which the second replica serves is read twice, because the first
one prefetches it too. There were three ways there.

**First reads.** Each of 4,000 ranks has about one READ per file, so it learns too late that the file is
scattered. Large READs are now presumed scattered until a reply says otherwise. **Late hedges.** Above a latency
of 1 s every READ was hedged. The delay now follows four times the mean latency up to 10 s, and is evaluated
again while the READ waits. 200 servers, a strided file of 8,192 MiB, read again after dropping it from the cache:

| Variant, alternating | MiB/s | MiB read from the disk | Disk requests |
| --- | --- | --- | --- |
| Before | 1,322, 1,374 | 13,871, 13,581 | 149,000, 144,000 |
| Presumed scattered | 2,092, 2,142 | 9,237, 9,244 | 47,000 |
| Also the longer delay | 2,145, 2,081 | 8,945, 8,960 | 41,000 |
| Also almost no early hedges | 2,200, 2,212 | 8,980, 8,941 | 41,000, 43,000 |

**Early hedges.** A READ that waits for a prefetch takes far longer than the mean, so hedges used their whole
allowance. Scattered READs now get none before 1 s, which is what a silent server costs them until it is marked down.
32 clients, 4,096 MiB, alternating; fio read 2,766:

| Variant | Strided | Grid | MiB read, strided |
| --- | --- | --- | --- |
| Before | 2,112, 2,148, 2,225 | 2,120, 2,234, 2,146 | 4,398 to 4,475 |
| Presumed scattered | 2,061, 2,160, 2,275 | 2,079, 2,183, 2,164 | 4,350 to 4,543 |
| Also no early hedges | 2,380, 2,479, 2,496 | 2,386, 2,214, 2,366 | 4,116 |

On another machine, with limits of 2,535, 2,932 and 2,755, nine strided reads reached 82 to 105% and nine grid
reads 75 to 103%, apart from two at 40 and 62%, which are not explained. The disk still idles for up to 0.1 s per
file, presumably while all ranks read its cached rest. A quarter of the prefetching did not change that (2,268
to 2,423). Without prefetching there were no gaps, at 2,154 to 2,268.

### The collapse with 4,000 clients

The first strided read by 4,000 clients on a new virtual machine ran at 296 MiB/s; at 388 with the first change
(the disk read 1.57 times the file); and at 653 with all three (1.09 times), each on its own machine. The device
itself delivered only 550 to 750 MiB/s, and late hedges multiplied that loss. The likely cause is memory that
the guest uses for the first time, which the host must allocate during the disk read. Touching 48 GiB took 12 to
14 s the first time and 2 s the second. After it, the same read reached 1,566 and 1,899.

Not kept: on a machine with fragmented memory, a test program read at 848 to 992 MiB/s through the page cache,
at 1,639 to 1,872 directly, and at 793 to 1,579 into huge pages of the cache (`MADV_HUGEPAGE` on a mapping). The
last needs blocking threads, and new machines show no such gap.

### Chosen: prefetch in the order of file offsets

A batch holds records for many readers, so the ranks' first READs prefetch almost the whole file, and all ranks finish
waiting together. The disk's rate, sampled every 50 ms, then halves at the end of each file. Now a log prefetches 16
regions at a time, for the waiting READ with the lowest offset. All servers agree on that order, so the first ranks
process their bytes and open the next file while the disks read for the last ones. The dips are gone. Strict order
would starve high offsets in a large file, so only READs within 500 ms are reordered.

The same 4 GiB, dropped from the cache before each read, alternating:

| Series | Variant | Grid | Strided | Strided, one file |
| --- | --- | --- | --- | --- |
| 1 (a prototype) | Arrival order | 3,238, 3,882, 3,456 | 3,642, 3,523, 3,543 | |
| | Offset order, 16 regions | 3,502, 3,670, 3,333 | 4,453, 4,103, 3,771 | |
| | 4 regions | 3,630, 3,467, 3,693 | 3,931, 3,856, 4,292 | |
| | 2 regions of 1 MiB | 3,620, 3,553, 3,737 | 3,884, 4,030, 3,702 | |
| 2 | Arrival order | 2,494, 2,589, 2,549 | 2,654, 2,714, 2,788 | 2,349, 2,783, 2,760 |
| | Offset order, 16 regions (chosen) | 2,650, 2,666, 2,827 | 2,931, 2,778, 3,364 | 2,814, 3,001, 2,773 |
| | 4 regions | 2,708, 2,764, 2,531 | 2,604, 2,847, 3,312 | 3,016, 2,805, 2,902 |

The means gain -1 to 15%. Sixteen regions leave a margin for a server with its own fast disk, which was not measured. First
reads on new clusters vary more than that. fio read 3,205, 2,921 and 2,723 before the three rounds:

| | Strided | Grid | Strided, 4,000 clients and 200 servers |
| --- | --- | --- | --- |
| Before | 2,704, 3,038, 3,097 | 2,693, 2,963, 3,103 | 2,202, 2,580 |
| After | 2,925, 2,629, 3,399 | 3,705, 3,136, 3,086 | 2,403, 2,246 |

So this machine almost met the target before, and 4,000 clients gain nothing.

A checkpoint that overwrote spares reads more slowly straight afterwards: strided at 2,186, 2,154, 1,935 and 1,958, against
2,039, 2,047, 1,912 and 2,118 before this change. The device has 60 to 250 requests queued throughout, and fio also slows
after an overwrite (one run: 2,398, against 2,801 for new files and 3,000 after a pause of 5 s). After such a pause, strided
and grid files read at 2,975 and 2,850, and fio read the same logs at 2,691 to 3,024.

### Chosen: a PING tells a hung server from a prefetch

Without early hedges, the first large READ to a hung server waited 1 s, and so did later READs of a scattered file. A
server answers a PING even while its READs wait for the disk. So a READ whose channel has been silent for 100 ms sends
one. If the silence lasts another 200 ms, the READ is hedged within the usual allowance, and later ones prefer another
replica. `leasefs get` of 1 GiB, which takes 0.2 to 0.3 s, straight after one of 8 servers is stopped; seconds:

| | Segmented | Strided |
| --- | --- | --- |
| Before | 1.32, 1.24, 1.26 | 3.28, 3.23, 3.27 |
| With the PING | 0.37, 0.33, 0.34 | 0.61, 0.53, 0.55 |

With 4,000 clients, the disks read no more than before: 4,679 and 4,673 MiB against 4,739 and 4,646. A server whose disk
hangs still answers, and costs 1 s.

## Why new files stay below the best fio mode

Nothing in this section was kept. A trace of `block_rq_issue` and `block_rq_complete` shows that this
virtual device takes everything in its queue and completes it together. During a checkpoint on the
development machine it had large writes outstanding for 98.7% of the time, in batches of 30 to 80 MiB, and
the time of a batch was proportional to its bytes. So the queue does not run empty.

A separate program then wrote 8 GiB as the servers do (64 logs, direct, a 4 KiB header before each 2 MiB,
geometric preallocation, continuous syncs), with one property changed at a time:

| Variant, in the order run | Series 1 | Series 2 |
| --- | --- | --- |
| As the servers | 1,697 | 1,004 |
| No syncs | 1,602 | 1,049 |
| No headers, so aligned to 1 MiB | 1,452 | 1,014 |
| One memory segment per write | 1,509 | 1,010 |
| Preallocation of 128 MiB | 1,529 | 994 |
| Also one write of 4 MiB at a time | 1,616 | 1,061 |
| The same without preallocation | 1,559 | 1,039 |
| Writes of 8 MiB | 1,480 | 1,019 |
| Syncs on a common 50 ms period | 1,356 | 966 |
| 16 MiB of source buffers instead of 1 GiB | 1,388 | 998 |
| 16 unrelated threads copy memory | 981 | 830 |
| As the servers | 1,288 | 988 |

Only the unrelated memory traffic clearly exceeds the drift: 16 to 27%, the size of the gap. The device
appears to be a host thread that copies memory, which the clients' and servers' copies slow down and fio's
do not. The host could not be observed, so that is an inference.

In the servers, these stayed within the noise: a second concurrent write only for a full group (1,097,
1,112, 1,053 against 1,215, 1,124, 1,045), preallocation in steps of 32 or 64 MiB, a sync per 32 MiB, and
send windows of 8 or 16 MiB. Wrong guess: that the 100 to 150 small discards of a checkpoint matter, which
presumably free extent tree blocks. The first variant removes nine tenths of them. A `write_buffer` of
32 MiB did not change the rate either (1,641, 1,615, 1,234 against 1,852, 1,520, 1,151).

Wrong guess: that `fallocate`, which waits for a file's direct writes, blocks the two metadata threads and so
empties the queue. 2 GiB on new clusters, alternating:

| Variant | A file per rank | Shared files |
| --- | --- | --- |
| Unchanged (kept) | 992, 945, 906 | 1,002, 1,079, 1,098 |
| 16 metadata threads | 928, 993, 950 | 1,053, 1,076, 1,045 |
| Eight times the preallocation | 914, 955, 967 | 1,066, 1,034, 1,079 |

## Stripe unit and batch size

Both were changed together (`--stripe-unit`, and `BATCH` in the same commit).

| Size | Write | Read | Client CPU for writing, s | Server CPU, s |
| --- | --- | --- | --- | --- |
| 256 KiB | 1,206; 1,045 | 2,698; 2,879 | 10.0; 9.9 | 21; 20 |
| 1 MiB (chosen) | 1,173; 1,003 | 2,716; 2,712 | 8.6; 9.2 | 17; 18 |
| 4 MiB | 1,205; 1,101 | 2,971; 2,862 | 7.6; 7.4 | 16; 16 |

The disk decides the rate. 4 MiB saves 15% of the client's CPU, but one batch would exceed the initial
send window, and a partial batch for each of 200 stripes would not fit the write buffer. Strided writes
and 200 servers were not measured with other sizes.
