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
