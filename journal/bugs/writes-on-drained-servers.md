# Unwritten stripes got data on drained or removed servers

## Found

By an independent tester, a model. A file was opened during a failover. Synced data then lay only on servers that were
reported as drained. If they had been removed, the commit timed out, or an abort record made a saved hole unreadable.

## Cause

A drain leaves unwritten stripes alone, and they move when the file gets its first writer. If no target was up at that
moment, the writer was admitted anyway, and from then on the stripe needed a source.

## Fix

No first writer is admitted while a stripe lies on a drained server; it waits, or gets `ENOSPC` if there is no room.
`get_stripe_content` decides in one place what a stripe can hold. One with only abort records, or with uncommitted
writes on removed servers, needs no source.

## What failed

Moving every unwritten stripe in a drain would make them all explicit, and cost memory for each stripe of each small
file.

## Cost

Such a write waits for the data servers to register.

## Test

`tests/unit/metadata/placement/placement_safety_test.cpp`: `NoWriterStartsOnADrainedServer`,
`HoleWithOnlyAnAbortRecordNeedsNoSource`.
