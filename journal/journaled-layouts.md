# Every layout is journaled

## Problem

The first design kept shared layouts as soft state that clients reclaim by presenting tickets. That
needs a journaled ticket floor, the two edge conditions of RFC 5661 section 8.4.3, and a list of
requests that are safe during grace. Two requirements do not fit it at all:

- `leasefs stat` must say whether a checkpoint is whole. If a writer dies together with the metadata
  server, the successor never learns that the writer had the file open, and reports no loss.
- A file that is unlinked while open must outlive a failover. The successor would have to keep every
  unlinked file for the whole grace period.

## Options

| Option | Cost per open | After a failover |
| --- | --- | --- |
| Soft layouts with reclaim by ticket | none | unknown conflicts until grace ends; losses invisible |
| Journal only write intents | one record for writers | two kinds of layout state |
| Journal every layout | one record, in a group commit | nothing is unknown |

The estimate for the third: 200,000 layouts at some tens of bytes are a few MB per checkpoint, in groups
of thousands, against 2 TB of data. The first two were not built.

## Choice

Journal every layout. Reclaim shrinks to one CONNECT per client, whatever its number of layouts, and a
fenced layout cannot come back after any number of failovers because it is no longer in the state. The
price is one etcd round in each open.

Three more simplifications follow the same reasoning:

- **One layout per open handle**, not per client and file. A close can then never race with an open of
  the same layout, and a lost transaction fails exactly one handle.
- **One ticket per layout**, holding all its ranges, because one batch has extents from many ranges.
- **A read on a writable handle commits the handle's overlapping writes first.** Data servers then serve
  only committed data and need no per-transaction overlay. Other readers can force that commit anyway.
