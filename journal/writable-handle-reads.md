# The cost of reads on a writable handle

A read on a writable handle commits its own overlapping writes, and then SYNCREAD makes every other
writer commit theirs. Commit ad8b777 measures this: 4,000 clients write 256 MiB in strided 4 KiB records to
8 data servers on tmpfs, and `RWRANKS` of them read back and compare each record after writing it.
`NOSYNCREAD=1` is a performance-only prototype that skips SYNCREAD, so it can miss other clients' writes.

Three alternating runs on 16 cores, while other jobs kept the load between 130 and 360:

| Ranks that read | Stall, s | Median read, s | p99 read, s |
| --- | --- | --- | --- |
| None | 2.2, 6.3, 2.6 | | |
| 1 | 3.3, 3.5, 2.7 | 0.009, 0.011, 0.014 | 1.9, 2.4, 1.3 |
| 3,999 | 61.9, 13.1, 13.1 | 2.16, 0.68, 0.68 | 14.3, 1.05, 1.06 |
| 3,999, without SYNCREAD | 26.9, 7.1, 6.5 | 1.00, 0.28, 0.24 | 3.4, 0.75, 0.73 |

With one reader the change in stall is within the noise, though its slowest read takes seconds. If
every rank reads after every write, each record becomes a commit, and SYNCREAD doubles that cost;
concurrent readers share its rounds. It stays, because a read would otherwise miss a write that has
returned on another client. A read-only handle avoids it.
