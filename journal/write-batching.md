# Batches, copies and read-ahead in the client

Measured on a 32-core virtual machine with 8 data servers on tmpfs, while other jobs kept the load
between 50 and 400. CPU times are comparable within a table; rates are not reported for that reason.

## Memory for partial batches

A client may hold a partial batch for each of 200 stripes of 50 files. A 1 MiB buffer for each would be
10 GiB, and growing one buffer would copy twice and move memory that other threads are filling. So a
batch is a list of blocks, each about as large as those before it together. Blocks are multiples of the
checksum chunk, so a copy checksums the chunks that it covers, and the rest are done at sealing.

## When a partial batch is sent

It is sent at a commit, when partial batches hold half of the buffer, or by age. Sending early overlaps
the disks with the application, but a slow writer then sends one or two rows per batch.

`bench checkpoint --clients 256 --clients-per-process 64 --pattern grid`, three alternating runs:

| Age rule | Size | Data server CPU, s | With a fixed 100 ms, s |
| --- | --- | --- | --- |
| 1 s while much is unacknowledged, else 50 to 100 ms | 1 GiB | 21.4, 17.1, 18.0 | 20.2, 17.3, 15.8 |
| 500 ms while partial batches total under 2 MiB, else 50 to 100 ms (chosen) | 512 MiB | 4.8, 5.4, 5.3 | 8.1, 9.1, 9.4 |

The first rule was the wrong guess: the servers had no backlog, and still spent their time on tiny
batches. The second also cut client CPU from 7.0, 8.1 and 8.2 s to 5.9, 5.9 and 5.6 s. With 32 clients
and 47,008 B records it left CPU unchanged, and the stall was 1 to 6% longer, within the noise.

## Copying and checksumming

One thread, 512 MiB source, GiB per CPU second, median of 3:

| Step | Destination of 2 MiB | Destination of 128 MiB |
| --- | --- | --- |
| 4 KiB (first version) | 7.6 | 6.3 |
| 32 KiB | 10.9 | 7.1 |
| 256 KiB | 12.1 | 6.9 |
| 1 MiB | 10.1 | 5.2 |
| 4 KiB, non-temporal stores | 7.3 | 6.7 |

Both paths now use 128 KiB. That is about 0.14 s of the roughly 1 s of client CPU per GiB written. Most
of the rest is in the kernel: two socket copies, wake-ups, and the first touch of buffer memory. A
32 MiB write buffer took 1.8, 2.0 and 2.1 s per 2 GiB against 3.1, 2.1 and 2.5 s with 128 MiB. The
default stays at 128 MiB, because it must cover the latency of a disk flush and 200 partial batches.

A 64-byte call costs about 0.65 us to write (relaxed) and 0.85 us to read from read-ahead, the
benchmark's own work included. The allocator, mostly for coroutine frames, is a seventh of that.

## Read-ahead

The first version copied prefetched bytes into one buffer and from there to the caller. They now stay in
their receive buffers. With 1 MiB strided reads, client CPU per 2 GiB went from 1.46, 1.40 and 1.48 s to
1.34, 1.18 and 1.30 s.

Its distance was half of the run so far. A rank that reads a 16 MiB segment would then fetch 8 MiB of its
neighbour's in vain, so it is now an eighth. This was calculated, not measured.

An eighth starved strided readers: with 47,008 B records, a prefetch held one to five, on different
stripes, so nearly every record was its own READ. A handle's first strided run now prefetches twice its
length, up to 4 MiB. One misprediction ends that, so a reader of short runs wastes it only once.

| 32 readers on 8 mounts, 512 MiB, load above 200, alternating | Before | After |
| --- | --- | --- |
| MiB/s | 963, 1,371, 652, 741 | 1,508, 1,503, 1,203, 836 |
| CPU of the mounts, s | 1.76, 1.55, 1.88, 1.74 | 1.00, 1.23, 1.13, 1.13 |
| CPU of the data servers, s | 1.68, 1.41, 1.86, 1.58 | 0.94, 1.13, 1.12, 1.20 |
