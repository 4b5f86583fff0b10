# Sending batches without a copy

## Problem

A client copied each byte three times: into the batch, and into the socket of each mirror. In a segmented
write through FUSE the sending threads had 56% of the mounts' CPU time, and the allocation of socket pages
was the largest single item of the whole machine ([roofline.md](roofline.md)).

## Options

A small C program with 32 loopback connections and messages of 1 MiB, three runs. Rates and CPU times are
per GiB of user data, that is, per 2 GiB sent and received.

| Option | MiB/s | CPU, s/GiB | Verdict |
| --- | --- | --- | --- |
| `sendmsg` | 15,532, 16,142, 14,358 | 1.77, 1.74, 1.89 | |
| `vmsplice` and `splice`, pipe of 1 MiB | 33,768, 38,825, 37,493 | 0.72, 0.70, 0.73 | Large pipes count against a per-user limit, beyond which all of that user's new pipes shrink |
| The same in steps of 64 KiB, a default pipe (two runs) | 42,297, 34,554 | 0.65, 0.74 | Chosen; root now has the large pipe, see [staging-buffers.md](staging-buffers.md) |
| `MSG_ZEROCOPY` | | | Not built: the kernel copies anyway on loopback and tunnels, the only networks at hand |
| `sendfile` from shared memory | | | Not built: the buffers would lose their huge pages, and be shared with forked children |

## When may the buffer be reused?

`splice` gives no completion. The reply to a request serves as one, so only requests are spliced; READ replies
are still copied. A connection can also close with requests unanswered, and the kernel may transmit their pages
afterwards. Checksums would almost always reject a changed page, but that is not left to chance: such a block
gets new pages when it returns to the pool. Without that step,
`ReusedMemoryDoesNotChangeAnUnansweredRequest` receives the later data.

## Gain

8 mounts, 32 writers, 8 servers on tmpfs, three files of 2 GiB in a row; two alternating runs. The files were not
read back, here or with the smaller window below. The servers used about 8 s of CPU time per file.

| | Copy | Splice |
| --- | --- | --- |
| CPU of the mounts, s | 5.6, 4.4, 3.9; 6.1, 4.2, 3.5 | 4.7, 3.9, 3.3; 4.5, 4.0, 3.5 |
| MiB/s | 3,100, 3,626, 3,117; 3,069, 3,623, 3,448 | 2,967, 3,334, 3,876; 3,017, 3,504, 3,583 |

The mounts use 14% less CPU time, and the rate is unchanged. Wrong guess: that sockets limit the rate on tmpfs.

## What limits it instead

- **tmpfs itself.** The same C program, only writing new tmpfs files, reached 6,194, 6,348 and 6,906 MiB/s of
  user data with 32 files, and 6,477 and 6,731 with 16, the number of logs. Four times CephFS is about 6,000, and
  I took the target to be out of reach. But fio later reached about 10,000 on another machine, so it is not.
- **New memory.** On this virtual machine, the first touch of a huge page takes from 0.1 to 8 ms, probably depending on
  whether the host has to back it. That was 24% of all samples in a first checkpoint and 15% in a second.

A send window with a target of 3 ms in place of 100 halves the memory, and gave 3,761, 4,429, 3,741 and 3,430,
3,598, 3,671 MiB/s. It was not kept: a disk needs the longer queue ([group-commit.md](group-commit.md)).
