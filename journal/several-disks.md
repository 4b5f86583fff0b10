# Several disks in one data server

## Problem

A server had one directory. A machine with eight NVMe drives needed RAID, where one failed drive costs the whole server, or
eight processes.

## Options

| Option | For | Against |
| --- | --- | --- |
| One registered server per disk | Space, failure detection and drain work per disk with no new code | 1,600 stripes per file on 200 machines: batches an eighth of the size, 6.4 million connections, and eight receive windows on one link |
| Segments of a replica on any disk | The free space is one pool, and one replica uses all disks | A failed disk damages every large replica |
| One store per disk behind a router (chosen) | Connections, stripes and flow control stay per server | A grant must fit one disk; a file needs as many replicas per server as that has disks |

Only the chosen one was built, so these are reasons and not measurements.

## A failed disk is a restart

The protocol already handles a server that returns with an empty or old disk: a new incarnation makes clients confirm their
uncommitted batches, and the listing shows which replicas are behind. So a server that loses or regains a disk registers
again with a new boot id, and keeps its connections and its other stores. The metadata server needed no change for that. A WRITE
now takes the incarnation at its admission. Taken at the reply, it could have vouched for a batch on the lost disk.

## A stall is not a failure

The first plan dropped a disk that stalls. But overload stalls both mirrors at once, and each server would then tell the other that it
lacks the batches, which loses the transaction. A second plan turned a stall into I/O errors, which makes reads fail as
corrupt. Now a stalled disk stays in the router. Its running writes stop counting for fences and for the backlog, and are never acknowledged;
only their replicas are reported as failed. Stalls are counted in checks, so a paused process has none. A probe does not count as progress,
since a cached read would hide writes that hang.

## Two copies of a replica

A disk can return after its replicas were rebuilt on the others, or be missing at one start and present at the next. The
complete copy wins, and otherwise the one with the later version and more uncommitted batches. Always keeping the
rebuilt one would delete the only copy when the mirror has failed meanwhile.

## Space

The sum of the free space would let a grant exceed the replica's disk, and `ENOSPC` would come from the commit. The minimum is
safe, but one full disk would stop the server. So the minimum applies while the disks are within a factor of four. Beyond that, the heartbeat's reply lists
the files with grants, and the server reports the fullest disk of each. Moving replicas between disks was not built.

## Checks

Two of seven simulated runs have two or three disks per server. There a disk also fails while its server runs, and returns unchanged,
empty or old, or is missing at a start.
