# The rules of incomplete files, with a model

## Problem

Testers, who were models, broke the [two states](two-loss-states.md) in both directions after one ordinary fault: partial checkpoints replaced good ones or were read, and whole ones were blocked.
No recorded history tested a refused rename, and no checker mentioned `may_be_incomplete`.

## Decision

The rules, in order of precedence:

1. Nothing that was refused becomes a silent loss or a wrong read. Doubt keeps the mark.
2. A loss has the time of its write call. Only a later overwrite or truncate cures it. A migration cures nothing.
3. No name escapes: a link, and the rename of any directory above the file, follow the rule of a rename.
4. Below `require_complete`, no descriptor reads a file that may lack writes, except for the bytes that a later job has written.
5. Only a descriptor of a job that writes marks a file.
6. A requeued job needs no operator.

`tests/history/loss_model.py` states them for one file. For each history it gives the marks that are permitted: set while a loss is certain and uncured, clear once a requeued job has replaced all that may be lost, and either in between.
`test_loss_history.py` compares mounts with it on random opens, writes, stores, truncates, locks, links, renames, crashes, stalls, evictions, refused writes, late reports, requeues, migrations and failovers.
After each step it checks both states and a read of every block. A partition is a stall there; the simulator's scenarios have the real ones.

### Times

| Question | Choice | Rejected |
| --- | --- | --- |
| What dates a report? | Its last stamp, or its arrival for writes without one | The abort, which precedes the writes of a mount that does not know of it |
| What does an overwrite need? | A stamp after that time, **and** a descriptor from after the eviction | The stamp alone. A surviving rank's data sieving reads the gap as zeros before the report arrives, and writes them back. |
| And for a write after the eviction? | A descriptor from after the report | The stamp. An only writer merges adjacent writes under the later stamp, so fill values would look later than the lost write. |
| Which bytes? | The hull of the lost writes, if no later descriptor had the file open before the report; from offset 0 for a lost tail. Otherwise, and after a crash or a refusal, all. | The exact ranges, which would need a second search in each replica. After a refusal, `ompio` skips blocks that the mount never sees. |
| When can an evicted writer no longer mark? | Once the file has been rewritten, and has then got a new name | After the rewrite alone: `MPI_File_set_size` of its own job looks the same |

The last row has a cost. An evicted rank that writes on after a requeued job has rewritten the file **in place** marks it, although its bytes stay readable. Before, a truncate to 0 had silenced it.

### Reads

The metadata server refuses the request that precedes each read, and grants no view lease that would skip it. So clients keep no state for this, and one rule covers earlier descriptors too.

- A read-only open or read first asks each writer whether it lives, and waits until it answers or is silent. A flush was rejected: a reader would evict a writer that only pauses.
- A read on a writable handle already flushes the other writers. In a marked file, the replicas then say whether its range has been rewritten. A read that is partly old fails as a whole, because netCDF and `ompio` ignore a short count.
- The comparison of a write-back is exempt, or a neighbour's crash would lose its stores.

**Cost.** Below `require_complete`, each read-only read of a file that is open for writing takes a round of callbacks, which concurrent readers share. Closed files and other directories pay nothing.
A job that must read old bytes to rewrite a marked file, by data sieving or through a mapping, has to remove or truncate it first.

### Idle layouts

An `O_RDWR` open of a file that has bytes and no writer is *idle*, and its end marks nothing. Its first write, truncate or page read ends that state.

**Wrong guess.** The first design ended it for that layout alone. But a rank that crashes before its first write sends the same messages as a reader, and the others then complete a file with its part missing, which 0.3.0 marked.
So the first writer ends the state of all layouts, also of those that were aborted while it was open. Only clients that were silent before it opened the file stay idle, as a dead reader beside its requeued job does.

Withholding the write segment was rejected: a single reader would lose its reads without a request.

**Cost.** One LAYOUTGET before the first write of each mount that opens an existing, unused file with `O_RDWR`, and one journal record for the file. A checkpoint into a new or truncated file pays nothing.

### Requeued jobs

A crashed mount's unsent writes leave no trace, so each relaxation needs evidence that a new job has begun.

| Case | Evidence |
| --- | --- |
| Padding | Every lost write is known, and none lies in a hole. After a crash or a refusal, there is no such evidence. |
| A restart within a lease of a power loss | A program was killed on each file that the lost client writes, as `mpirun` does to the survivors, and that client has sent no request since. That counts as its disconnection. |
| A pointer file | A truncate by a later descriptor, which shows as well as a growth that no tail is missing |

Rejected for the restart: every descriptor since the client's last renewal. That includes the survivors, whose data sieving writes the old bytes of the whole file back.

**Wrong guesses,** which a tester, a model, broke within 15 minutes:

- Holes passed after a crash if the later descriptors had replaced every earlier byte, and at least 1 MiB. But a job may rewrite an index of that size at its end. The replicas also keep only the end of a writer's aborted batches, and a migration drops that. It was removed.
- The hull sufficed for any descriptor from after the eviction. But one that reads a block before the report writes its stale bytes back, and a write at the end of the file lands on a lost tail.
- Any truncate after the loss showed the file's end, also a survivor's. It now counts only if every open descriptor is a later one.
- One kill dated all files of the client, until its next renewal. A file that it created meanwhile then counted as its own rewrite.

## Costs

Medians on one heavily loaded machine, with two mounts and two data servers; three alternating runs each.

| Call | 0.3.0 | Now |
| --- | --- | --- |
| A read of 4 KiB below `require_complete`, of a file that another mount has open for writing | 0.19 to 0.27 ms | 0.58 to 0.63 ms |
| The same of a closed file | 0.22 to 0.34 ms | 0.29 to 0.35 ms |
| `open` with `O_RDWR`, a write and `close` | 16 to 24 ms | 23 to 24 ms |
| The rename of a tree of 3,000 files, with 2,000 files open elsewhere | 3.6 to 10 ms | 5.8 to 7.4 ms |

## Histories with the same messages

In each row, the surviving machines see the same requests in both histories. The refusal stays, and [docs/mpi.md](../docs/mpi.md#after-a-failed-job) has the lines of a job script.

| Whole | Partial | Line |
| --- | --- | --- |
| A node fails. The requeued job rewrites its blocks, and leaves padding. | A rank dies with an unsent block. Ranks that open the file later write the others, and update the index. | `rm -f` of the temporary file |
| A writer that only extends its output dies. The next job truncates the file to its checkpoint and continues. | The writer also had an unsent overwrite below that size, as in an update in place, and the next job only sets the size. | `accept-loss` after the truncate |
| A job stores every byte through a mapping, some with their old value. | It stores only into the bytes that change. The kernel writes back the same pages. | `rm -f` |
| A job renames the failed step's directory to set it aside. | It renames that directory to publish it. | `rm -rf`, or `accept-loss -r` first |
| A node loses power after `close` has returned, before the kernel's RELEASE. | That `close` was a child's, and the parent had more to write. | `accept-loss`, if the job had reported success |
| A descriptor that was opened to write dies without a write since its commit. | It was a rank that had not yet written its part. | The same |
| A dead node holds the lock that HDF5 tries once. | The holder is only paused, and a single try must not evict it. | `flock FILE true` |
| A later program overwrites just the lost bytes before the report, or repeats a lost tail. | It writes back what it has read there, or appends. | A full rewrite |
| An evicted rank writes or stores on after the requeued job has rewritten the file in place. | Rank 0 of its own job has truncated and filled the file. | A temporary name |

Telling the second pair apart would take a round trip before each first write below the end of a file, which HDF5 and netCDF make in every file.
