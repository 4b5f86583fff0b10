# Checking the promises from the outside

## Problem

The simulator checks the protocol logic, but not sockets, disks, FUSE, preload, etcd or threads. A
check on real clusters sees only calls and results, and does not know when a write committed: a recall
or another client's read can commit it before `fsync`.

## Options

- A general linearizability search (Porcupine, Knossos). Rejected: the model is not linearizable
  (close-to-open reads, writes that may be lost), and the search is exponential in the concurrency.
- One unique value per write, and rules that need no search. Chosen. A read tells which write it saw;
  seeing a write proves that it and all earlier writes of its handle were committed by then. That turns
  atomicity into the same rule as durability: a write known to be committed must be visible or
  outranked. Outranking edges plus real-time edges must be acyclic, which catches diverging mirrors.

Cells are 8 bytes. With byte-sized fragments a read cannot name its write, and with odd cell sizes a
legal read can tear a cell at a stripe boundary. A sequential test against a byte array covers
arbitrary alignment instead. Files are replaced every 2 s, because the visibility rule costs
reads × writes per file.

The library runs in a child process behind a pipe rather than through ctypes, so that the recorder
survives a killed client, sanitizer builds need no preloading, and the same process can send raw frames.
The pipe widens each call's interval by tens of microseconds; the POSIX clients have no such gap.

## Partitions

A namespace and a veth pair per node would need `cluster up` to know about them. All nodes share
loopback instead: each runs under its own group id, nftables copies the id of a connection's initiator
into the conntrack mark, and an input rule drops by mark and port. Dropping on output would return
`EPERM` to the sender, which a real partition does not.

## Power loss on one machine

SIGKILL keeps the page cache, so it cannot show a missing `fdatasync`. `EXT4_IOC_SHUTDOWN` without a
log flush, on a loop device per data server, discards unsynced data and directory entries.

## Which defects the checks detect

Each mechanism was disabled in a private build, one at a time, and the history with concurrent faults
ran once (about 2.5 minutes on a loaded machine).

| Disabled | Result |
| --- | --- |
| The data server's epoch check | `fence`, 35 violations |
| The data server's expiry check | `fence`, 12 |
| `min_version` of READ | `writable-read` 96, `append` 46, `saved-write` 13, `monotonic-read` 1 |
| The flush round of SYNCREAD | `writable-read` 134, `write-order` 2 |
| The ordering wait of a write | `saved-write`, 21 |
| The error for lost writes | `saved-write` 5, `append` 3, `writable-read` 1 |
| `fdatasync` before the acknowledgement | The power loss test: stripes stay degraded |
| The stale-grant barrier | **Not detected.** The data servers refuse the stale ticket anyway, and one TCP connection rarely reorders a grant and a recall. |
| `may_stamp` during grace | **Not detected.** It needs a writer that still stamps with the old term's clock and overwrites a new-term write; the simulator can produce that on purpose. |

The lease check at commit was not disabled: expiry removes the layout, so no single check stands for it.

## Large calls and several handles

The first histories had small writes, one handle per client and one process per mount. Checkpoint ranks add
vectored calls of up to 3 MiB; each piece has its own id, so the existing rules apply after a call is split
into its pieces. Decoding megabytes cell by cell needs NumPy. One file of every third generation is
never removed: otherwise a large write was read only for about four seconds, and not after the final loss of a server.

The ranking at first gave each write one rank, and reported a cycle: a library write had been stamped between
two FUSE requests of one concurrent `pwritev`. That is legal. Exempting such calls would hide diverging mirrors
for exactly the large writes, so they have one node per observed offset instead.

To show that the new rules can fail, 26 single changes were made to the checker, each of which disables or widens one
condition. `test_checker.py` detects all of them; two had needed a further scenario.

A second handle found a defect in the first run: in the library, a truncate kept the uncommitted writes of the
client's other handles unless the committed size shrank. The mount commits them first, and was right.
The fix commits the other handles before a truncate, and `truncated-data` now covers a client's own writes.

## Defects in the start of etcd members

The histories found none of these, because they fault one member at a time. Each came from reading the start logic
against the promises, followed by a scenario written for it. [etcd-members.md](etcd-members.md) has the fixes.

| Scenario | Result |
| --- | --- |
| One member lags, one is down, and the third is rolled back in place | The two stale members formed a quorum, and closed files were lost. Fixed by the start order |
| A cold start with the first 8 KiB of one member's database zeroed | A regression of that fix: no quorum after 40 s and 34 crashes, against 1.5 s before. Fixed by a trial run at every start |
| `etcd init` on a running member, then a rollback to a later snapshot | The exemption was in the snapshot, and files were lost as in the first row. It now ends with the next entry; a snapshot from before that entry still has it |
| A cold start with one lagging and one rolled-back member, and the current member's trial run killed once | A regression of the second fix: the current member withdraws its position, and an acknowledged key was lost. Now only three exits without a signal count |

## The append offset of an evicted client

At `2a6da75`, simulator seed 1799412957190 failed the size rule of P3; the other 4,999 passed, as had 5,000 different
seeds at `52a0ad4`. The only writer was evicted, another client truncated the file from 80 to 177 bytes, and 0.2 s later
the evicted client's append returned offset 140. With real processes, the evicted client and another one both get the
same offset. An append takes its offset from the cached size and only buffers its bytes, so no fence reveals the eviction.
The close fails and the file is correct. 0.1.0 computes the offset in the same way.

The rule stayed unchanged, and [view leases](view-leases.md) have since fixed the defect.

## Logs that move to a spare

`test_log_reuse` reached the copy of a live log only incidentally, and not at the time of its fault. Its second scenario
commits before any spare exists, and stops all servers as soon as one log has changed its inode. In 20 rounds, 12 to 30
of the 32 logs had not moved yet, and nothing was lost. A private build without the copy fails both scenarios.

## Findings and wrong guesses

- `scrub --wait` gave up during a cold start, because a new term reports every data server as down
  until it has registered again. It now waits 5 s.
- Four of the first scenario failures were wrong expectations: a data server rightly refuses to start
  with a damaged `identity` file, `cluster start` of an empty etcd member rightly blocks without a
  quorum, the trial run of a rolled-back member reports the rollback as a panic, and a restore cannot
  keep commits whose records had not reached the replicas.
- Two copies that are damaged right after a write, with a crash in between, left the stripe at version 0
  on one server and unable to copy from the other: reads timed out where `EIO` was expected. The test
  now has two variants; [lost-data.md](lost-data.md) has the fix.
- Killing a client that is blocked on a mount, and waiting for it before the unmount, hangs the cleanup.
- Opening 50,000 layouts from one client, one after another, did not finish in 250 s on a busy disk.
  With 200 clients, group commit makes the whole scenario take about 30 s.

## Mappings, threads, unaligned calls and unchecked writes

| Subject | Model | Rejected |
| --- | --- | --- |
| Unaligned calls | Cells of 11 bytes. A read now returns all or none of a commit, so it cannot tear a cell at a stripe boundary | Logging the bytes of each read: a short fragment does not identify its write |
| Threads | A handle per thread, which keeps the program order. A commit, a witnessed write and a failure extend to the calls of other threads by real time | |
| Stores | A divisible write that lasts until its `msync` or unlock. The kernel copies the bytes, so a failed page fault gives `EFAULT` and does not kill the recorder | Stores without a lock: write-back sends only the changed bytes, so a concurrent write can legally tear a cell |
| Loads | A read whose view dates from the last `mmap` or lock | |
| Commit by age | Due only within a logged period without faults | Inferring such periods from the logged faults: on separate machines no fault is logged |
| Incomplete mark | After a failed call, or once the commit by age is due, a write's range never reads as zeros. The final reads follow `accept-loss`, whose logged ranges must include every such hole | Probing after a short read and discarding the read on `EIO`, which left its bytes unchecked |
| Full disks | Files are added until a recorder gets `ENOSPC` | One file that grows until its own `ENOSPC`: in that run no recorder was ever refused |

Two runs show that the rules fire on real clusters. With the release `abdb37c`, which neither commits by age nor marks,
two pauses of a mount gave 14 violations of `commit-age` and 3 of `lost-write`. With the three library clients of `rows` switched to
relaxed ordering, unknown to the checker, 38 of `saved-write` appeared. In a normal run of `rows`, at least a quarter of each
client's writes took under 0.35 ms and a quarter over 6 ms, so both leased and ordinary writes occur. The machine was loaded.

A recorder once waited forever for a lock. The cause was in the test: its write had failed with `ENOSPC`, and the close of the test
client, unlike `leasefs_close`, keeps locks.

## The check before the preload library was removed

| Run | Commit | Result |
| --- | --- | --- |
| Four histories on one machine, and the upgrade test | `2a6da75` | No violation |
| All 146 scenarios of `tests/cluster` at full size | `2a6da75` | Passed |
| 5,000 simulator seeds | `2a6da75` | One failed: in seed 1799412957190, an evicted client's append returns a stale offset |
| 32 targeted scenarios for the start of etcd members | `2a6da75` | 31 passed. In the other, a cold start waits, because a member of 0.1.0 with an empty disk counts as lost |
| Four short histories under ThreadSanitizer, except for the preload library | `b8c5c7d`, older | No violation or race |
| A history on thirteen machines | `890d89f`, older | No violation; one data server did not restart |

After `2a6da75`, the source changed only by a rearranged condition.

No commit after `890d89f` has run on separate machines. The later ones change the start order of etcd members, the
recall of the only-writer status, the reuse of logs, the extent index, scattered reads and truncates with several
handles. They also fix two defects of `890d89f`: a preloaded process could write after it had lost its lock, and a data
server did not sync a restored directory.

**One machine**, with 32 cores and one virtual disk, loaded by the scenarios. Each of the four histories had
5 data servers and at least five minutes of faults. Together they hold 90,000 writes, 21,000 vectored writes, 25,000
appends, 197,000 reads, 8,400 vectored reads, 4,000 renames, 1,200 replayed tickets and 479 checkpoints, and every fault
listed above. `move_delay` was 100 ms, so that drains move files that are being written.

| Faults | Count | Lease | Failed file operations |
| --- | --- | --- | --- |
| Data servers | 48 | 10 s | None |
| etcd members | 49 | 10 s | None |
| Metadata servers | 72 | 10 s | None |
| All four groups at once | 237 | 3 s | 81: `EIO`, 16 `ESTALE`, or calls of killed clients |

The scenarios include checkpoints with 4,000 clients on 200 data servers, a recall from 4,000 clients, failovers
with 50,000 and 500,000 layouts, and 20 crashes and power losses while logs move to spares. The upgrade started from
0.1.0, and no call or checkpoint failed.

**Thirteen virtual machines** with 2 cores each and default settings: 3 with a metadata server and etcd, 6 data
servers and 4 client machines, with 8 library, 4 mount and 4 preload recorders. After 394 s, a power loss on all
thirteen ended the load, and the final reads followed. The data server with the restored directory stayed down after
a power loss at about 105 s, so the rest of the history and the final reads had five data servers.

| | Covered |
| --- | --- |
| Operations | 31,000 writes, 8,900 appends, 52,000 reads, 1,100 renames, 327 replayed tickets |
| Checkpoints | 399 runs were verified, and 52 of them again at the end. One reported lost writes, on the client machine that was cut off |
| Data servers | Kill, pause, partition (full, one-way from clients), empty disk, old disk, a disk limited to 2 MiB/s, lost, reordered and duplicated packets, a drain and part of a rebalance |
| Metadata servers and etcd | Kill and pause of the active server, partition (full, each direction), an etcd member with an empty disk |
| Clients | Kill, eviction, and 14 s each of a pause and a partition from metadata servers |
| Machines | Power loss on one data server, on all data servers, on each metadata machine and on all nine servers; wall clocks stepped by 1 to 13 days in both directions |
| Failed file operations | 9: `EIO` on evicted clients, or calls of killed clients. `fsck` and `scrub` found no problem |
| Longest call | 26 s, an append across two consecutive partitions of metadata machines |

That power loss is emulated: it keeps `O_DIRECT` writes and tears no block. The run on separate machines had
no damaged disk, and its disks were too small for the reuse of logs. Histories have no stdio writes and no append
that the kernel splits; `tests/applications` covers those, without server faults. No part of the check used
AddressSanitizer or pages larger than 4 KiB.

## The check at `3e88edb`

Run by a model that wrote none of the product's code. The checker and the workloads were unchanged, and each check ran once.

| Run | Result |
| --- | --- |
| 2,000 simulator seeds from 8810000000 | Passed |
| The upgrade test from `abdb37c`, with 59 checkpoints | No violation and no failed call |
| A history of 389 s on thirteen machines | No violation. One killed mount [could not exit](#a-killed-mount-that-cannot-exit) |
| A history of 99 s on the same machines, with 400 MiB free per data server | The same |

The first two ran at `9a86e5a`, which differs only in `journal`. `89374e0` then changed Asio's allocator: with it, the upgrade
test and 2,000 seeds from 8820000000 passed, but nothing ran on separate machines.

The virtual machines had default settings: 3 with a metadata
server and etcd and 6 data servers, with 2 cores each, and 4 client machines with 4 cores and 3 mounts each. Ten library
recorders and 14 on mounts ran all four workloads, while each client machine wrote checkpoints of 16 MiB. Each history ended
with a period without faults, in which the commit by age was due, and then a power loss on all thirteen machines under load.

| | First history | Small disks |
| --- | --- | --- |
| Operations | 477,000: 257,000 writes, 6,700 vectored writes, 9,000 appends, 78,000 reads, 908 renames, 257 replayed tickets | 58,000: 23,000 writes, 1,400 appends, 12,000 reads |
| Data servers | Kill, pause, partition (full, from clients), 2 empty disks, an old disk, packet loss and reordering; power loss on 2 single servers and on all | Power loss, partition, an empty disk |
| Metadata machines | 3 kills and a pause of the active server; partition of each; power loss on each and on all; an empty and an old etcd disk | A kill of the active server |
| Clients | A pause and 3 partitions of 13 to 15 s, 7 evictions | A pause of 14 s, 2 evictions |
| Failed calls | 24, all `EIO` on clients that had lost their lease. None from the single server faults of the first 175 s | `ENOSPC` and short writes; `EIO` on the paused machine; errors on mapped files, whose stores found no space |
| Checkpoints | 425 verified, and 88 of them again at the end | 46 verified, and 12 again; 33 ended with `ENOSPC` |
| Final reads | 2,013 files, after `accept-loss` on 7 | 495 files, after `accept-loss` on 5 |
| `fsck` | No problem | No problem, nor in `scrub` |
| Longest call | 16 s | 20 s, on the paused machine |
| Mechanisms | 1,917 LEASESTAMPS in the last term; compression saved 4 to 5% of all bytes, most of which were random | Over 34,000 GETSPACE; 230 files that filled the cluster kept every accepted byte |

No client asked for a space grant in the last term of the first history, which is why the second has small disks. The
caches were on, but their hits were not counted. The power loss is emulated: it keeps `O_DIRECT` writes and tears no block. These
histories had no drain, no flipped bits, no stopped clock and no crash of a mount before the end, and did not test access control.

## A killed mount that cannot exit

At each of the two final power losses, one of the twelve mounts did not exit. The watchdog
[now prevents that](fuse-mappings.md#a-daemon-that-dies-during-its-own-write-back), unless it is [killed too](#defects).

A lock or unlock on a file with cached pages calls `fuse_lowlevel_notify_inval_inode` in `sync_mapped_pages`. The kernel then
writes back the dirty pages and waits for the replies uninterruptibly, in `fuse_launder_folio`. SIGKILL ends the threads that
would reply. The waiting thread keeps `/dev/fuse` open, so the kernel does not abort the connection, and the caller of `flock`
hangs too. The thread also keeps the watchdog's pipe open, so the watchdog does not wake and kills no MPI rank.

To reproduce it, let a process repeat `flock`, a store to 16 MiB of a shared mapping and an unlock, and kill the daemon while the
`wchan` of one of its threads starts with `folio_wait`. That hung 3 of 3 times, and as often with `abdb37c`. A forced unmount
(`MNT_FORCE`, as in `umount -f`) ended the daemon and failed the call each time. No call returned a wrong result.

The barrier threads avoid such a deadlock by closing their copy of `/dev/fuse`, but a notification needs that descriptor.

## Segments, several disks and directory leases

Checked by a model that wrote none of the product's code. The earlier workloads hardly reach these mechanisms: their files are small and written
for 2 s, and a name never stays unchanged for the second that a lease needs. The workloads `names` and `overwrites` do. They need few new rules:
a `stat` identifies a rename by its size, a file that stays open counts as a lookup at the time of its open, and the hole that
`SEEK_DATA` skips as a read of zeros.

| Disabled in a private build | Result of one short history |
| --- | --- |
| A change waits for the revocation of directory leases | `rename` |
| Revocations of leases are sent | `saved-write` |
| An unlink journals the soft layouts | `ESTALE` on 23 open files |
| A client reclaims its soft layouts | `ESTALE` on 4 |
| A relocation keeps the bytes in place | `provenance` |
| `SEEK_DATA` refreshes the view | `writable-read` |
| A truncation revises the segment indexes | **Not detected**, nor in 300 s. Two unit tests detect it |

The first and the fourth were missed at first. The holder of leases was too near, and then spent its time in listings; and open files were replaced
before a failover could meet them. The recorder also began each call with a `stat` of the mount point, so no call was faster than a round trip.

| Run | Commit | Result |
| --- | --- | --- |
| 2,000 simulator seeds from 9910000000 | `7fd0f2d` | Passed |
| The upgrade test from `abdb37c`, with both new workloads in both versions | `a382ef1` | No violation and no failed call |
| Seven long histories on one loaded machine: 503 faults, 230,000 writes, 446,000 reads | `a382ef1` | No violation. They include 40 failovers under leases, 16 failed disks, 8 power losses and 8 exhausted quotas |
| A history of 385 s on fourteen machines | `2dd1e52` | No violation |
| A history of 150 s on the same machines, with a `capacity` of 512 MiB | `2dd1e52` | **15 violations of `space`**, and none of another rule |

Later commits change a socket option and the lifetime of a handle in the mount, and have not run on separate machines. With them, at `8c18d4d`,
the upgrade test and three short histories passed.

The virtual machines were 3 with a metadata server and etcd, 6 data servers with two directories on one file system, 4 client machines with two
mounts each, and one for the clock and the operator. 34 recorders ran all six workloads, beside checkpoints of 16 MiB. Each history ended with a power
loss on all machines under load.

| | First history | Small capacity |
| --- | --- | --- |
| Operations | 691,000: 199,000 writes, 147,000 reads, 95,000 lookups of replaced names | 140,000 |
| Data servers | Power loss on 2 single servers and twice on all; partition, pause, packet loss; 2 directories removed while in use, and one returned old; an empty server; a deleted segment; a drain | Power loss on one server and twice on all; a partition; a directory removed |
| Metadata machines | 3 kills and a pause of the active server; partition of each; power loss on one and twice on all | A kill of the active server |
| Clients | A partition and a pause of 14 s, and shorter ones; power loss on one machine; 38 evictions; an exhausted quota | A pause of 14 s; 4 evictions |
| Releases of segments | 797, of which 664 followed a relocation | 428 and 283 |
| Leases | 2,440 changes of polled names. At least 2,305 of 42,353 `stat` calls on mounts were cached: they were faster than any through the library | 824 changes |
| Files read 8 s after their open | 2,511, of which 2,468 had been replaced | 792 and 751 |
| Failed calls | `EDQUOT`; `EIO` and `ESTALE` on clients that had lost their lease; `EIO` for the bytes that those lost | `ENOSPC`, and the same |
| Checkpoints | 468 verified, and 60 again at the end. One reported lost writes, on the paused machine | 58 verified, and 9 again; 17 failed |
| Final reads | 2,050 files; `fsck` found no problem | 672 files; the same |
| Longest call | 15 s, on the machine that was cut off | 62 s |

One more kept checkpoint was missing at the end, because a later run had drawn its seed and removed it. The power loss is emulated, and these disks are
too small for spares. Neither history had flipped bits, a stepped clock or a real I/O error.

### Defects

| Defect | Evidence | State |
| --- | --- | --- |
| After `undelete` had restored a hard link, another mount reported the old link count | 6 of 6 tries behind a delay of 30 ms. Found by listing the records that skip the revocation | Fixed in `40064e8` |
| On a full cluster, commits of writes that had returned fail at once with `ENOSPC` when all data servers restart | Both power losses on all data servers. For about a second they reported no free byte. After the first, some writes waited for 61 s. Every loss was reported | **Not fixed** |
| A killed mount cannot exit if its watchdog is killed with it | One of eight mounts at the last power loss, in `fuse_launder_folio` as before. `umount -f` ended it | [Fixed later](bugs/killed-mount-cannot-exit.md) |

The cause of the second is not confirmed. A starting server counts the sizes of its files, with their preallocation, against `capacity` until it has loaded
each log: 120 MiB for 60 MiB in a small test. The metadata server then refuses a commit at the first report of a full server. Three histories on one machine, with
three kills of all servers each, did not reproduce it.

These attempts found nothing: draining and removing all servers of files with unwritten stripes, also under open handles and with a mount of `abdb37c`;
two failovers while the only reader of removed files is paused; and 1,210 comparisons of the holes of randomly written files with a model.
