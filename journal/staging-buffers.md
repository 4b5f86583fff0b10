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
