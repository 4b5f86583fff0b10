# Placements from shared rings, and the rebuild of a failed server

## Problem

Two faults had one root, the list of every stripe's servers in each file.

- A small file on 200 servers took 15 kB of memory, and every drain moved its empty stripes.
- A server that failed late in a one-file checkpoint added half of the stall, because its two replicas were each copied
  over one link. More stripes were known to help, and [had been rejected](failure-stall.md) for the size of the placement.

## Spreading the rebuild

`tools/link_limited_stall.py --files 1 --at 0.95`: 50 servers at 16 MiB/s, 500 clients, 10 s of data. The variants ran in
turn, three times each, at load averages of 27 to 175 on 32 cores. Every run was verified. The runs without a fault show
that load, and only the fastest of each says much.

| Stall, s | Segmented, hang | Segmented, no fault | Strided, no fault |
| --- | --- | --- | --- |
| One round, 49 stripes (before) | 16.7, 16.6, 16.6 | 10.6, 10.6, 10.4 | 10.5, 14.2, 12.2 |
| Four rounds, round-robin (chosen) | 12.3, 12.3, 12.4 | 10.2, 10.3, 10.8 | 10.4, 12.4, 13.0 |
| Four bands of pairs that change every 4 rows | 12.4, 12.5, 12.4 | 10.4, 10.2, 13.1 | 10.5, 14.0, 11.8 |
| Eight rounds, round-robin | 11.9, 11.9, 11.9 | 10.4, 10.2, 14.9 | 10.5, 14.3, 10.5 |

The finished default, through 10 mounts at load averages of 137 to 184, took 12.8, 12.8 and 11.9 s without a fault, 14.8, 14.7 and 14.2 s
with a hang, and 13.5, 13.4 and 14.1 s with a kill.

The bands are the prototype in commit fdbe310, on the branch `prototype/offset-bands`. They were no faster, and they change
the stripe of an offset, which clients and data servers of 0.1.0 compute themselves: neither could have served such a file.
Wrong guess: that bands would keep the commits small. A strided writer touches every band, so its commit lists as many
stripes either way. Bands would keep larger batches for such writers, and fewer replicas for a file of a few rows; neither
showed behind these links.

The cost of rounds is in the commits. When each of 4,000 clients lists every stripe on 200 servers, the metadata server
takes 0.48 s of CPU time in place of 0.13 s (`ScaleTest`, one run each). Eight rounds would double that again, to gain 0.45 s
in a failure, so the default is four. The copy then takes an eighth of the stall. With about 0.8 s for the rest, the target
of 2 s plus 5% should hold up to a stall of about 16 s, and need more stripes beyond; that was not measured.

Rounds replace the spare servers, which cost up to 2% of every checkpoint. Below 17 servers there are fewer rounds, since
the copies would share links anyway. With two racks all rounds had the same pairs, so a replica is now also rotated within
its failure domain.

## Representation

| Option | Verdict |
| --- | --- |
| Widen a file when it outgrows its first stripe | A round trip and a record in the middle of a checkpoint |
| Forget the unwritten stripes at the last close | Each open for appending would need a new epoch |
| Shared tables of stripes | 13 kB per table, however few of its files survive, and 3 kB in each OPEN reply |
| A shared ring, four numbers per file, and the stripes that differ (chosen) | Any stripe, and the stripes of any server, follow from arithmetic. OPEN sends only the ring |

A ring is replaced only when its servers or their [weights](capacity-weights.md) change. Drawing new ones at intervals would
leave a ring for each surviving file. The replica index, repair and drain know only the *used* stripes. The others may name a
removed server, and are placed again when the file gets a writer.

- An update for a data server still lists the numbers of its empty stripes. It deletes what is not listed, and a new writer's
  batches can overtake the update.
- The first version advanced by four rounds per file. Small files use only their first round, so on 9 servers they used half
  of the possible pairs. A random skip after each cycle of distances fixed that.

## What still costs per stripe

- An abort record goes to every stripe, because the metadata server does not know where the lost writer sent batches. That file
  then has all its replicas, four times as many as before. Deferring those records until the next writer, and deleting the
  empty replicas meanwhile, would avoid it; it was not built.
- A file restored from a backup counts as stored on all its servers until it is written, since any of them may hold later data.
- Files of 0.1.0 keep their lists of stripes in memory, though repair and drain skip the empty ones.
