# Read-only opens without the journal

## Problem

A read-only `open` took a STATPATH, then an OPEN that waited for its journal record; the close wrote another. So a job that imported
a package or read a header put thousands of records in front of a checkpoint's commits. The record had three uses: it kept a removed
file alive, told a new term who might hold a view lease, and let the operator recall a client's files.

## Options

| Option | Verdict |
| --- | --- |
| Reply before the record is durable | Saves the wait, but not the journal's load, and a successor may lack the layout anyway |
| Return from `open` at once, and send OPEN at the first read | Moves the round trip to the read. A client that is paused in between can lose its file |
| No state at all; delete no file for a lease after its last ticket | A checkpoint that was read and then removed frees its space 10 s late, on a cluster that may be full |
| A layout in memory only, journaled when its file loses its last name | Chosen |

The mount reads the flags of `open` from the system call, so the STATPATH that resolves the path also brings the layout. If the kernel
then refuses the open, the layout is closed after a second.

## Failover

A client lists the tickets of its soft layouts in CONNECT. The ticket proves the open, so no permission is checked again. Until every
client has done that, any file may be open. Three ways to keep such a file:

| Option | Verdict |
| --- | --- |
| Removals wait for the end of grace | One dead client would stop the rename of a checkpoint for 10 s |
| A journaled layout for each unreclaimed client | 4,000 per removed file |
| One journaled mark per removed file, cleared at the end of grace | Chosen. It also survives a second failover |

A new term used to treat each read-only layout as the holder of a view lease. It no longer knows them, and waiting 0.5 s before every
commit would lengthen each failover. So a reader's view lease now ends with the leader lease under which it was granted, which is
normally 0.8 s or more away. A successor starts only after that, and has nobody to wait for.

A new epoch needs no callback to a soft layout: a read fetches the state unless its view lease holds, and a replica of an earlier
placement answers only if it is complete at the requested version.

## Result

On separate machines a first read-only `open` takes as long as a `stat`: 4.9, 2.7 and 3.6 ms against 4.7, 2.8 and 3.6.

The stall of 40 clients that write 1 GiB, while 4,000 others open a file, read 1 KiB and close it. The same servers served a client
that does not accept soft layouts, alternately. Without those readers the stall is 1.2, 1.6 and 1.2 s.

| Pause between a reader's opens | Journaled: stall, s | Soft: stall, s | Journaled: median open and read, ms | Soft |
| --- | --- | --- | --- | --- |
| 1 s | 3.4, 2.8, 2.5 | 3.6, 2.6, 2.0 | 320, 279, 324 | 176, 136, 205 |
| 10 ms | 10.5, 9.5, 7.5 | 9.7, 9.6, 7.5 | 499, 475, 364 | 485, 449, 337 |

The guess that the journal was what readers cost a checkpoint was wrong, at least there. Each request of a writer waited 0.1 to 0.4 s,
while the metadata server's process used 0.2 to 0.3 cores, and the tunnel and the machine's agent about 0.3 each. So the queue probably lies
before the server, where no priority of its own can act; that was sampled in one run, and the readers also shared the writers' machines.
Only fewer packets would help. The close is half of them.

So a second attempt let each close wait up to 100 ms for another request of its client to carry it. It was reverted. A file that one
machine had closed and another then removed kept its space for those 100 ms, and a write to the full cluster failed with `ENOSPC` in
the existing scenarios. Deferring only the closes of small files would not help the readers of a header. Its gain in time was not measured.

## Not built

An open for writing still takes two requests. Granting it during the path's resolution would recall the only writer, and could fail
a program's start with `ETXTBSY`, for an open that the kernel then refuses.
