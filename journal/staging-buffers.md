# Write calls without the logic lock

## Problem

Every write call ran as a task under the client's one lock. One mount wrote rows of 4 kB at 0.24 GB/s where a FUSE daemon that does nothing
reaches 0.89, and it got slower with more ranks. Eight threads of one library client reached 11% of eight processes. Sharding the lock by file
fails, because all ranks write the same files.

The same mechanism must serve a caller in another process, which may be stopped or killed anywhere, and whose memory cannot be trusted
([write-ring.md](write-ring.md)).

## Design

`src/client/staging/staging_format.h` has the memory layout and the caller's side, in C. The *owner* is the client's logic.

| Part | One per | Written by | Holds |
| --- | --- | --- | --- |
| Ring | Descriptor and calling thread | The caller | Records: offset, length, position, local time, payload |
| State word | Ring | Both | The head, a flag and the generation of the authorization |
| Authorization | Ring | The owner | An expiry, the two waits, the leased patterns, a quota limit |
| Credits | Layout | Both | A byte counter that orders all records, and the space left on each stripe |

**Publishing is the second check.** A caller reads the state word, checks the authorization, takes credit, copies, and swaps the state word for one
with the new head. A revocation clears the flag in that word, and reads the head in the same instruction. So either the owner has the record, or
the swap fails and the write has had no effect. The owner never waits for a caller. The swap also proves that the caller has read one consistent
authorization.

| Rejected | Why |
| --- | --- |
| A mutex per buffer | A stopped caller blocks every recall |
| Publish, then read a shared generation, and repeat the write if it has changed | The write may take effect twice, around another client's. A call that then fails for lack of space has had an effect |
| A byte budget per buffer, reserved on every stripe | A grant is per stripe, and with 4,000 clients is below one record on most stripes |
| Ordering the calls of one machine by their times | The only writer's order does not depend on a clock today, and a virtual machine's clock can stop |

**Callers record local time, and the owner makes the stamps.** An authorization lasts at most 50 ms, for which two constant offsets bound the
cluster clock. A caller needs only the resulting delay. It reads the clock again after the publication and waits from there, so the owner may raise a
late record above everything that it has drained before.

**A drain takes a consistent cut.** It reads the byte counter, and then takes the published records below that position from all rings. If it takes
a call, it therefore takes every call that had returned before that one began. It sorts them by offset and removes overwritten bytes, so the extents
of one drain are disjoint and may share stamps. Worker threads copy them into the batches, and the ring is released afterwards.

| Record | Valid stamps | Merged with its neighbours |
| --- | --- | --- |
| Of the only writer | Any above the previous drain | Always |
| Under a stamp lease | From `latest` less the margin up to `earliest` | If their intervals intersect |
| Any other | `latest` | No, but it lies next to them in the payload |

**Who drains and who revokes.** Whatever asks the writer about its uncommitted writes drains first. Whatever changes an input of the authorization
revokes first: a new layout state, a release, a margin, the stamp lease, the space grant, a term, a pause, and every write call that takes the old path.
The next caller that finds its buffer revoked has all buffers authorized again.

**Distrust.** The owner keeps its own copy of everything that it writes. It copies a record's header before it validates it, clamps the time, decides
by itself whether the record is leased, and computes checksums from its copy of the payload. It charges space from the drained records, not from the
credits. A process that overwrites the credits or skips its wait can misorder writes only in a file that it may write anyway, and exceed the grant by at
most its ring.

**Stamp leases of many ranks.** Each ring has its own pattern detector, and one request serves them all. Joining equal, adjacent and stacked patterns turns the
128 of a mount's tiles or records into one, so the metadata server's index does not grow with the ranks. A leased stamp used to exceed every earlier stamp of
its layout, so one rank's ordinary call would have made all others wait. It now exceeds only the leased ones. An ordinary call that has returned lies a margin
in the past anyway, and even and odd stamps keep a running one from a tie.

The first version saturated the metadata server with 100 mounts of 128 ranks, at 5 ms per request. It joined equal rows first, so two lines of tiles claimed other mounts'
columns, were refused, and fell apart for good into 128 patterns. One wide pattern made every search scan the whole index. A trim shortened one rank's window, and sent a
request at once. Now columns are joined only within a line, the index is grouped by width, and a trim applies to all members. Requests are spaced by their size, and
patterns beyond the first 8 share a budget of a tenth of the thread. In the simulator, 25 clients of 128 drifting ranks send 1,905 requests of 16 patterns, whose searches take
about 30 us each, and a rank waits 7 times.

**Memory.** Rings have 64 KiB to 1 MiB, and together at most half of `write_buffer`. A call that gets none takes the old path. A revocation drains whether or not
the write buffer has room, so a new authorization waits for room; otherwise a loop of `stat` calls would lift the limit.

## Large calls and the request loop

| Change | Problem |
| --- | --- |
| While large writes arrive, a FUSE thread reads into a pooled buffer, and the batch refers to it | A second copy. Only the ends, and parts below half of the buffer, are still copied, so blocks stay multiples of 4 KiB |
| Root splices through a pipe of 1 MiB, and drops what a full socket refuses into `/dev/null` | 66 system calls per MiB. Other users keep the default pipe, because theirs share a limit |
| At most one reader of `/dev/fuse` per core, and up to 256 parked threads | A backlog added readers without limit. Ending and starting threads took a sixth of the daemon's time |
| A write below the kernel's size takes none of the inode's mutexes, and the loop takes its own only for a due reply | Five contended mutexes per request. libfuse still has one |
| A mount has up to 8 I/O threads | With 4 in place of 2, 47 kB records reached 3.2 GB/s, from 2.9 |

## What it gains

One pre-sized file, two mirrors, servers on tmpfs over loopback, default settings except for 2 I/O threads. The clients have 8 cores of an idle virtual machine and
10 data servers have 24. Three runs in a row, in GB/s. *Null* is a FUSE daemon that discards the bytes.

| Calls | Ranks | Null | One mount | Two mounts | Share of null, by medians |
| --- | --- | --- | --- | --- | --- |
| Rows of 3,992 B | 32 | 0.98, 1.02, 1.05 | 0.81, 0.80, 0.77 | 0.71, 0.70, 0.82 | 78%; 70% |
| | 128 | 1.01, 1.07, 1.11 | 0.70, 0.70, 0.70 | 0.74, 0.75, 0.73 | 65%; 69% |
| Records of 47,008 B | 32 | 8.1, 8.0, 8.3 | 1.4, 1.3, 1.6 while the servers' memory was new; then 2.9, 3.0 | 3.0, 3.0, 2.9 | 36%; 37% |
| | 128 | 8.0, 9.0, 9.2 | 2.9, 2.6, 2.7 | 2.7, 2.6, 2.8 | 30%; 30% |
| 1 MiB | 32 | 19.3, 19.9, 18.7 | 4.5, 4.4, 4.1, at 1.3 CPU-s per GB of the daemon | | |
| Mesh of 3,992 B | 32 | | | 0.12, 0.66, 0.63 | |
| | 128 | | | 0.64, 0.73, 0.69 | |

Eight threads of one library client wrote rows at 3.5, 3.4 and 3.3 GB/s, and one thread at 1.8. The slow first mesh followed another file; see below.

Records of 47 kB cannot reach 70% on these cores. Null takes 0.97 CPU-s per GB with its callers. Sending to two mirrors over loopback adds 0.41 and the checksums 0.07, which
leaves at most 67% without any copy. The two copies add 0.30. Reading such requests into memory that a batch keeps would save those, and was not tried.

Each change by itself, switched off in one build, alternately, on 6 cores of a machine with a load of 65 to 100. Only the CPU times mean much:

| CPU-s per GB of the client | With everything | Without the change |
| --- | --- | --- |
| Staging: rows, 32 ranks | 4.9, 4.7, 5.1 | 7.9, 8.1, 9.0 |
| Staging: 47,008 B | 1.32, 1.33, 1.55 | 1.89, 1.97, 2.14 |
| Staging: rows of 8 library threads | 0.96, 1.22, 1.34 | 4.5, 4.2, 5.2 |
| No second copy: 1 MiB | 0.94, 0.85, 0.81 | 1.03, 0.99, 1.12 |
| The large pipe: 1 MiB | The same runs | 0.86, 0.89, 0.90, which is within the noise |

Behind 200 us on that loaded machine, with two mounts, a mesh reached 0.16 and 0.18 GB/s with 32 ranks, where rows reached 0.35 to 0.41. With 128 ranks both reached 0.26 to 0.34.

## Merging neighbouring rows

Records per extent, counted in the drains of one mount on 6 loaded cores, so the ranks ran far apart:

| Rows of 3,992 B | Adjacent in a drain | Given one stamp |
| --- | --- | --- |
| Only writer: strided, 128 ranks | 2.7 to 2.9 | All of those |
| Only writer: tiles, 4 to a line, 128 ranks; 32 ranks | 2.0 to 3.7; 1.1 to 1.3 | All of those |
| Two mounts under stamp leases, margins of 0.2 to 0.4 ms: tiles or strided | 1.3 to 2.0 | 1.0 |
| One sequential writer under a stamp lease, margins of 0.2 to 0.4 ms | 110 to 130 | 2 to 100 |

**So the rows of different ranks are hardly merged once a file has several mounts.** They only lie next to each other in the payload. Another client may write
leased bytes at any time and merely waits for the margin, so a merged stamp is right only for calls that are less than the margin apart. In the simulator, where
ranks take turns behind a round trip of 2 ms, each line becomes one extent.

| Not built | Why |
| --- | --- |
| A margin of 20 ms | Every unleased call waits that long: the first rows of each variable, and all of HDF5's metadata writes |
| Leases that exclude other writers | An unleased call would have to ask the metadata server whether its bytes are leased, and every rank starts with such calls |
| An index entry for a run of adjacent rows, with their stamps kept in the log | It needs no bound on time, and is the way forward. The data server would read the stamps only when another extent overlaps the run |

## The unstructured mesh

A call on bytes that its client has not leased cannot return sooner than the clock's uncertainty. If it did, an execution in which A's write precedes B's and one in
which B's precedes A's would look the same to every node. A rank's first pass over a mesh cannot be predicted, so nothing can be leased. What remains is to pay that wait
once and in parallel:

- The wait holds no thread and no lock, so the ranks of a mount overlap theirs.
- Pieces match a stride now and then by chance. One such lease raised the file's margin, and tripled everyone's wait for 2 s. A rank now needs one match
  in a row for two unpredicted calls, up to 16.
- A mesh whose first piece started where an earlier file's pattern did got that pattern's lease from the cache, and ran at a quarter of its rate. The piece must now have
  the same length too. If it has by chance, the margin still lasts about 2 s.

One rank still makes only about one call per round trip. E3SM repeats one decomposition for hundreds of variables, so a lease on a learned list of pieces would remove
the wait from the second variable on. The metadata server would have to index millions of pieces, and that was not built.

## Wrong guesses

- That the position alone may decide which of two overlapping records survives. A call can stop between reading the clock and taking its position, and its stamp would
  then lose to a write that the overwritten record outranks. The survivor takes the later time.
- That only ordinary calls need to report their waits. Waits are what keeps the clock probed, so drift used up the margin of leased calls, and four processes spent a quarter
  of their CPU time waiting.
- That the stripe geometry could live in the shared credits. Another process could have caused a division by zero in the daemon.
