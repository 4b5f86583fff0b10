# Parallel writes through FUSE, and the size that the kernel caches

The mount no longer raises that size; [Without the raise](#without-the-raise) says why. The barrier remains.

## Problem

With `FOPEN_PARALLEL_DIRECT_WRITES` the kernel shares the inode lock between writes, except for one
that passes its cached `i_size` (`fuse_dio_wr_exclusive_lock` in `fs/fuse/file.c`). In a new
checkpoint nearly every strided write does. A 4 KiB write took 14 us for a file's only writer and 220
to 280 us with the ordering wait, so a mount was limited to about 4,000 extending writes per second,
however many ranks it served.

`fuse_fsync` also takes the lock exclusively, so the ranks of one machine paid their commit latencies
one after the other.

## Options for the size

1. Report a larger size in GETATTR. The same reply fills `stat`, so programs would see it.
2. Reply before the ordering wait has ended. Breaks the order of overwrites.
3. `FUSE_NOTIFY_STORE` of one byte, 1 TiB past the write. It raises `i_size` and nothing else. Chosen.

Who reads `i_size`, and why each stays right:

| Reader | Why it is right |
| --- | --- |
| `stat` | Filled from the GETATTR reply; attributes of files are never cached. |
| `SEEK_END` | Sends GETATTR and reads `i_size` under the exclusive inode lock. The size is raised only inside requests that hold that lock. |
| Asynchronous direct writes | They complete outside the lock and make the kernel discard a concurrent GETATTR reply. `FUSE_ASYNC_DIO` is therefore off, which costs libaio its queue depth. |
| `O_APPEND`, page cache | The size is never raised for a file that has used either. |

My first version set the `O_APPEND` flag only at the first append, and the descriptor's offset came
out 1 TiB too high. `check_size_while_local_writers_extend` caught it.

`pwritev2(RWF_APPEND)` writes at `i_size` too, and its request carries no flag, so its bytes landed 1 TiB
past the end. The size is now raised to a constant above the largest valid offset, and a write there is
an append (`check_append_flag_of_a_call_beside_other_writers`).

The opposite error existed in the preload library: its writes left `i_size` too low, and `sendfile`
returned a short count without asking the mount (`check_kernel_paths_see_an_extending_write`). It now
triggers the same raise with `fallocate(FALLOC_FL_KEEP_SIZE)`, which holds the inode lock and, unlike
a write through FUSE, does not cost the delegation its only-writer status.

## Measurements

8 data servers on tmpfs, 32 writers, 47,008-byte strided or 1 MiB segmented records, 768 MiB, old and
new alternately. The 32-core machine had a load average of 90 to 250 from other work, so only the
ratios mean anything.

| Raising the size, MiB/s | Before | After |
| --- | --- | --- |
| Strided, 8 mounts | 609, 625, 557 | 1,027, 995, 1,099 |
| Strided, 2 mounts | 357, 210, 348 | 705, 280, 712 |
| Segmented, 8 mounts | 1,177, 972, 1,278 | 1,123, 976, 1,418 |
| Segmented, 2 mounts | 760, 644, 1,115 | 1,054, 962, 986 |

| One fsync commits all of the mount's handles; median of 9, seconds | Before | After |
| --- | --- | --- |
| 128 writers on 2 mounts, 16 MiB | 0.42 (0.34 to 0.55) | 0.30 (0.12 to 0.44) |
| 32 writers on 8 mounts, 768 MiB strided | 0.78 | 0.75 |
| 32 writers on 8 mounts, 1 GiB segmented | 0.87 | 0.92 |
| 64 writers on 2 mounts, 768 MiB strided | 1.32 | 1.43 |

Only the first row is outside the noise. The change also gives `fsync` its POSIX meaning, the whole
file, on one machine.

## A stale size after a delegated write

`check_size_while_local_writers_extend` failed once with preload: `SEEK_END` missed the caller's own write.
Another process's `stat` had computed its size before that write, and the kernel applied it during the
seek's GETATTR, which it therefore discarded. A write through FUSE makes the kernel discard the older
reply instead; a delegated write below the raised size told it nothing. The first write after each size
query now announces itself, and the mount invalidates the attributes.
`check_seek_to_the_end_while_stat_replies_are_in_flight` failed in one of three runs without that.

It then failed again, while the second writer was opening the file. The GETATTR that the mount answers
from the preceding lookup is older than the kernel assumes, with or without preload. That shortcut is now
off for a file that the mount has written since it was opened. The test also calls `stat` by name.

## Restoring the size

"No program sees that size" was wrong. `FIONREAD`, `statx` with `AT_STATX_DONT_SYNC`, a `SEEK_END` lock and the offset
after `F_SETFL O_APPEND` use `i_size` without a request. The kernel picks the lock mode before the mount hears of a write,
so parallel extending writes need a wrong `i_size` between calls. Only removing the ordering wait would end that.

| Option | Verdict |
| --- | --- |
| Never raise | Strided writes lose 40 to 50%; see above. |
| Raise to the true size plus a multiple of 2^32 | Corrects `FIONREAD` alone, and costs a page for each write. Not built. |
| Raise only under contention, restore when the writes pause, translate locks, and refuse an append with `EINTR` | Chosen. |

No notification lowers `i_size`, and a GETATTR reply is discarded if it races with a write. A SETATTR reply is always
applied, under the inode lock. So a thread of the daemon calls `chown(-1, -1)` on a private name. It first gives up its
descriptors: a killed daemon would otherwise keep `/dev/fuse` open while it waits for its own reply.

My first test for contention was two changes of the calling thread. Strided writes then ran at 0.90 of the old speed,
probably because a writer can retake the lock for 4 ms before a waiter gets it. The mount now also looks for another
opener in state `D`. Remembering contended threads from file to file gave 0.95 instead of 0.93, within the noise, and was dropped.

New over old, median of alternating pairs. "Old" is the same tree with an immediate, permanent raise, no look at the system
call and no commit in `stat`. 4 data servers on tmpfs; the load average was 30 to 200 on 32 cores, and single pairs vary by 15%.

| 16 writers on 2 mounts, 4 files, unless stated | Loopback, 15 pairs | 2 ms round trip, 9 pairs |
| --- | --- | --- |
| Strided, 47,008 B; 192 and 96 MiB | 0.93 | 0.98 |
| The same, 1.5 GiB | 0.97 | |
| Strided, 8 KiB | 1.03 | 0.97 |
| Segmented | 0.97 | 1.11 |
| Segmented, 8 KiB, 2 writers, 1 file | 1.00 | 1.00 |
| One writer, 4 KiB; 1 MiB | 1.00; 1.02 | |

## The raise after stamp leases

Stamp leases remove the ordering wait of regular patterns, so the raise might have become useless. It has not. 16 writers on 2 mounts,
4 files, 4 data servers on tmpfs, a round trip of 2 ms; seven alternating pairs at a load average of about 110 on 32 cores, in MiB/s:

| Pattern | With the raise | Without | Median ratio |
| --- | --- | --- | --- |
| Strided, 47,008 B, 384 MiB | 89 to 351 | 109 to 177 | 0.73 |
| The same with `--skew 1`, 256 MiB | 123 to 293 | 98 to 291 | 0.68 |
| Strided, 8 KiB, 128 MiB | 79 to 199 | 56 to 112 | 0.71 |
| Grid, 96 MiB | 58 to 114 | 53 to 115 | 0.95 |
| Segmented, 384 MiB | 148 to 333 | 126 to 302 | 0.83 |

The load probably exaggerates the loss, because each handover of the inode lock waits for a core. An idle machine was not measured.

## Without the raise

`FIONREAD` and cached `statx` showed 5.3 EiB during parallel writes, and no speed justifies a wrong answer. The search for another way:

| Option | Verdict |
| --- | --- |
| A kernel inode for each opener, with its own lock | Each would have its own page cache and size, so processes of one machine would not see each other's stores. |
| Raise the size only to the end of the writes that wait for the lock | True, but those have already chosen the exclusive lock. |
| Delay the other ranks, so that one leads and they stay below the size | The mount can delay a write only while that write holds the lock. |
| Stamp a write with the time at which it was seen waiting for the lock | Saves the ordering wait of irregular writes, but needs a scan of `/proc` and stamps in the past without a lease. Not built. |
| Never raise | Chosen. About 200 lines go, with the probe for contention, the restoring thread and the translation of locks. |

128 ranks on 2 mounts, 4 files, 8 data servers on tmpfs, an idle machine with 32 cores, three alternating runs, all verified. Stalls in seconds:

| Round trip | Pattern | With the raise | Without | Medians |
| --- | --- | --- | --- | --- |
| Loopback | Segmented, 3 GiB | 0.84 to 1.16 | 0.83 to 0.87 | -12% |
| | Strided, 47,008 B, 3 GiB | 1.77 to 2.06 | 2.25 to 2.94 | +32% |
| | The same with `--skew 1`, 1.5 GiB | 1.01 to 1.26 | 1.40 to 1.53 | +35% |
| | Strided, 8 KiB, 768 MiB | 1.36 to 1.52 | 1.98 to 2.55 | +51% |
| 0.2 ms | Segmented, 1 GiB | 1.15 to 1.29 | 1.12 to 1.34 | -2% |
| | Strided, 47,008 B, 1 GiB | 1.32 to 1.83 | 1.37 to 1.49 | +2% |
| | The same with `--skew 1`, 512 MiB | 0.80 to 0.89 | 0.76 to 0.89 | -5% |
| | Strided, 8 KiB, 256 MiB | 0.71 to 0.90 | 0.91 to 0.97 | +33% |
| 2 ms | Segmented, 1 GiB | 1.21 to 1.49 | 1.24 to 1.42 | +10% |
| | Strided, 47,008 B, 1 GiB | 1.36 to 1.77 | 1.39 to 1.62 | +1% |
| | The same with `--skew 1`, 512 MiB | 0.80 to 0.98 | 1.24 to 1.95 | +36% |
| | Strided, 8 KiB, 256 MiB | 0.84 to 0.93 | 1.03 to 1.21 | +33% |

So the speed was not kept. A mount takes about 44 us instead of 29 us for a record of 8 KiB, and 73 instead of 55 us for one of 47,008 B. The
process that delays the packets hides the second difference.

The lock has a second effect. Ranks that wait for each other's ordering waits each make few calls per second, and large calls asked for a stamp lease
only above 8 per second and handle. Behind 4 ms on a loaded machine, 128 ranks with records of 256 KiB sent 68 requests and took 5.2 s for 512 MiB.
The rate now counts per client, which gave 251 requests and 2.2 s. Two other pairs, with 1 GiB, took 8 to 10 s either way; their requests were not counted.

## Sizes and times in `stat`

A size that included uncommitted writes vanished with the lease, and the commit at `close` moved the modification time.
GETATTR now commits first and reports the committed size. The permission check of `open` sends the same request, so the mount
skips the commit if `/proc/TID/syscall` shows `openat`. In traces of the MPI example, Open MPI and ROMIO call `stat` around their opens and
not between data writes; HDF5 also seeks to the end, which commits the machine's other descriptors.

A `stat` during a growing `fallocate` missed another machine's commit. I suspected the client's view, but `strace` showed the
right size in the reply: Linux 7.3 substitutes its cached size during that call. The source of 6.12 does not. The mount now sends
a barrier before such a reply. A first resize that starts between the reply and its use could still hide a commit;
[bug-kernel-size.md](bugs/kernel-size.md) closes that for open files.
