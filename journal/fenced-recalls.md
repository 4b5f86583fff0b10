# Every recall of write access ends with a fence

## Problem

P2 has no exception, but a recall was fenced only before a conflicting grant or a shrinking truncate. After a truncate to the same or a larger size,
or if the request became invalid, the recalled ticket stayed usable for up to one lease.

## Options

| Option | Verdict |
| --- | --- |
| Fence every return | A close is a return, so a checkpoint would have one fence per rank and file |
| A new kind of fence for one layout | Disturbs no other holder, but 4,000 recalled layouts make 800,000 entries for 200 servers |
| A new epoch after each round of recalls | Chosen. Alone, it costs N ranks that open and truncate in turn N fences, each announced to every writer. |
| With that, grant the range beyond a recent truncate only on request | Chosen: at most two fences per file. Such ranks ask for their first segment, where they answered a recall before. |

A recall of the only-writer status leaves the holder all that its ticket admits, so there is nothing to fence. `bench checkpoint` has no other recalls,
and a test asserts that it causes no fence.

Recalls are not journaled. So for one lease after a failover, a truncate fences every returned range that it overlaps.

## Cost

A truncate that recalls a writer waits for the fence: one round trip, or up to one lease while a data server is silent. If it also shrinks, it has two fences.
A job whose ranks all open with `O_TRUNC` has one fence per file, when the second rank recalls the first.

## Tests

`TruncateRecallsWritersBeyondTheNewSizeOnce` expects the two new epochs. Three scenarios in `recall_test.cpp` and two tests in `test_recall.py` are new.
