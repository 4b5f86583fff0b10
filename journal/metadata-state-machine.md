# Records as lists of mutations, and a snapshot made of records

## Problem

The active server and the standbys must reach the same state, a retry must get its first outcome, and
two stored formats (records and snapshots) need decoders that survive any input.

## Options

1. Journal the request and execute it again on each standby. Records are small, but every permission
   rule, placement choice and health check becomes part of the stored format, and must be
   deterministic and unchanged across versions.
2. Journal the effect: a few kinds of mutation, chosen by the active server. Policy can change freely.

Option 2 was built. Neither was measured; the choice rests on the upgrade argument.

A snapshot is the list of records that rebuilds the state. So there is one decoder and one fuzz target,
and link counts and the per-file sets of writers are derived by the code that maintains them anyway.
Two details were needed: a record with `wall_time_ns` 0 leaves file times alone, and fences come before
files, because adding a fence moves the file's released ranges.

## What is derived rather than stored

- The seqid is the file's epoch plus a per-layout count that exists only for layouts that changed in
  this term. An epoch change therefore touches no layout. A single counter for all layouts would need no
  memory at all, but it gives a renewal a higher seqid than a slower reply with the same state and a
  view, which the client would then discard.
- Released ranges are kept as two hulls per file (writable, exclusive), not as sets. A hull can cause a
  fence that was not needed, never the reverse, and 4,000 closes cost constant memory.

## Failures are remembered on the channel

Failures are not journaled. But a duplicate of a failed request could succeed later, after the
application saw the error. The session therefore keeps failures until `completed_below` passes them; a
new channel drops them, because requests of the old one are refused.

## Wrong guess

Growing a file was thought to need no recall. An appender and an only writer trust the size that came
with their grant, so an append after another client's `ftruncate` would land at the old size. Growing
now conflicts like a write to the added range, without a fence.
