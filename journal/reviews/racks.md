# racks: recorded histories at commits c5cb7b70 and c3ebeccd

**No promise was violated** in 884,545 calls under 702 faults: 25 runs with 55 minutes of faults, 21 on c5cb7b70 and 4 on c3ebeccd.
The longest call took 27 s. A model that wrote none of leasefs wrote the workload and the checker. They are not in the repository, and share only
the cluster controls of `tests/support` with `tests/history`. Workloads and faults were added between the runs, so the early runs lack some.

## Setup

Real processes on one machine, whose load was 160 to 360 on 32 cores. Each data server and etcd member has an ext4 image in memory, and a power loss discards what is not synced.
A rack has two data servers. `lease` is 5 s, `eviction_timeout` 15 s and `repair_delay` 3 s. Four mounts and two library clients make the calls.

| Files | Racks | Lost at once | `trust_clock` | `direct_writes` | Runs | Calls | Faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 mirrors | 4 | 1 | true | true | 6 | 247,902 | 182 |
| 2 and 3 mirrors | 4 | 1 | false | true | 3 | 107,140 | 97 |
| 4+2 and 2 mirrors | 7 | 1 | true | false | 8 | 260,493 | 209 |
| 4+2 and 3 mirrors | 7 | 2 | false | false | 8 | 269,010 | 214 |

The successful calls include 343,181 writes (79,441 staged by `leasefs run`, 24,107 by the library), 187,822 reads, 57,968 appends, 30,990 increments under a lock,
4,036 renames and 3,872 truncates. Meanwhile 1,138 `migrate` commands succeeded, also between shards and mirrors and on files with writers, 348 were killed, and 390 `recall` commands succeeded.
Another 360 `migrate` commands failed; in the 317 cases whose message was kept, the file did not exist.

| Target | Count | Faults |
| --- | --- | --- |
| Data servers or racks | 175 | Kill, pause, power loss, empty disk, old disk, flipped bits, drain and rebalance; partitions in one or both directions, or only from clients, metadata servers or other data servers |
| Active metadata server | 77 | Kill, pause, partitions, also from etcd alone; concurrent with the first row |
| etcd member | 57 | Kill, pause, partition, power loss, empty disk, old disk; concurrent with the first row |
| Mount | 117 | Crash; pause or partition of 0.7, 3 or 12 s; concurrent with the rows above |
| Whole cluster | 81 | Network outage. Power loss of all data servers, of all servers, or with all mounts; while racks are down, or with racks that return late or empty |
| Overlapping | 128 | Power loss, pause or partition of three groups of racks and the metadata server at once, with no wait for repairs; half of the series directly after a disk loss |
| Final reads of the files through new mounts | 67 | After a power loss; with racks down; with two thirds of the disks rolled back, where only `EIO` or the right bytes may result |

## Promises and their checks

Each write has a unique id, which determines its bytes. Records have 257 to 47,001 bytes and no alignment.

| Promise | Check |
| --- | --- |
| P1, P3, Order, Rejoining; `migrate` keeps the content | No read returns a write that returned before another one began whose commit preceded the read. All readers agree on the winner of concurrent writes. `stat` shows a size that the committed writes and truncates allow. |
| A read returns all or none of a commit, which is a prefix | A read that shows one write of a handle shows its earlier ones. |
| Truncates, Writable reads, Local reads | The first rule, with the return of the call in place of its commit |
| Integrity | Every byte belongs to a write of that offset. |
| P4 | A write that is absent 20 s after the crash of its mount never appears. |
| P5 | A successful `fsync` or `close` counts as the commit of all earlier writes, also after an error. `close` fails after a write with `EIO`. |
| Unchecked writes, incomplete files | A checkpoint of 16 ranks, 9 of them on one mount, that lacks a returned write has one of the two marks. 32 were marked. |
| Names, directory leases, the kernel's caches | `stat`, `open` and listings, polled every 3 ms, never return a version that a finished rename or removal has replaced, also through a replaced symbolic link or a moved directory. Mappings show each commit before their `mmap`. |
| Appends and locks | No gap, duplicate or reordering, and each read is a prefix of the longest. A counter under a lock, also in a shared mapping, repeats no value. |
| Continuity, outages, silence | An error needs a crash of a mount or its absence for over a lease, and occurs only on that mount or as `EIO` from reading a file that it was writing. Every call returns, redundancy returns within 120 s, no process exits by itself, and `fsck` objects only to incomplete files. |

## The checks can fail

- For each of the checker's 15 rules, a history with one injected fault made that rule report. The faults were drawn at random until one was a violation: within 11 draws for 12 rules, and 159 to 722 for the others.
- A real cluster whose disks were all rolled back by 15 s, with `leasefs etcd init`, gave 735 violations of 6 rules. Without that command, etcd refused to start.
- With servers whose syncs do nothing, one power loss left 167 stripes unreadable. So the simulated power loss does discard data.

## Not covered

- P2 only through its effects: no client ignores a recall or sends an expired ticket. Space, quotas and Access.
- That a mount commits within 15 s; `require_complete`; signals; `flock`; real MPI libraries, since the ranks are processes with `PMI_RANK`.
- Clocks that stop, which `trust_clock = true` excludes. Delay and packet loss. Disks that tear or reorder writes below ext4.
- Files above 4 MB, full disks, more than 14 data servers, schemes other than 4+2, and crashes of library clients.
- The rates are low, about 250 calls per second, so a race with a window of microseconds can have been missed.
