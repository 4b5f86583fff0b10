# Freeing a removed checkpoint during the next one

## Problem

With 32 clients and 8 data servers, the first checkpoint of 4 GiB runs near the disk limit and the
following ones 20 to 35% slower. The previous checkpoint is deleted meanwhile, on ext4 mounted with
`discard`, and the slowest open takes 0.4 to 1.2 s instead of 0.03 s.

## Tried: wait until the disk is idle

Commit d345dd1 keeps a removed log open until 200 ms pass without a large write, for at most a minute, and
not when free space is low. MiB/s of three checkpoints in a row ([roofline.md](roofline.md) has the
method):

| Session | Free at once (chosen) | Free when idle |
| --- | --- | --- |
| 2 | 1,404, 1,015, 1,005; 1,272, 935, 890 | 1,597, 1,524, 1,132; 1,337, 838, 1,296; 1,174, 947, 1,393 |
| 3 | 1,428, 1,086, 1,140 | 1,794, 509, 733; 1,317, 582, 612 |

The opens became fast (at most 0.06 s), and the first session looked like a gain. The second halved the
rate, and the worst checkpoint is what counts. This virtual disk slows down with the amount of recently
written data that is still allocated: fio allows 1,270 to 1,984 MiB/s for a checkpoint of 4 GiB, 858 for
8 GiB and 498 for 16 GiB. Delaying the discard doubles that amount. A physical disk may behave
differently; none was measured.

Reusing removed logs for new ones was not built. The first rotation has no log to reuse yet, and
recovery would have to accept another replica's blocks in a log.
