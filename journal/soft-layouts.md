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

## Not built

An open for writing still takes two requests. Granting it during the path's resolution would recall the only writer, and could fail
a program's start with `ETXTBSY`, for an open that the kernel then refuses.
