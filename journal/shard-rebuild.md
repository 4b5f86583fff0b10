# The sources of a rebuild decode

## Problem

A new shard received k cells for each one that it stored. After two failures in one stripe, commits wait for that rebuild. With a stall T and 20 shards on each
server, it took up to 8 T / 20 on the target's link while the sources' links carried an eighth of that. The target is 4 s plus 10%.

## Options

S is the size of the shard. The time is that of the busiest link.

| Option | Time | |
| --- | --- | --- |
| The target decodes | 8 S | Before |
| A chain of sources adds up partial products | S | Nobody sees a whole row, so its checksum cannot be verified. Each row needs its own chain if sources lack rows. |
| Several targets for one shard | S | A shard would no longer be one replica |
| Each source decodes a part of the rows and sends the result (chosen) | S | The traffic grows from 8 S to 8 S + S, of which S stays on the decoders' own machines |

A decoder runs the target's own code on the target's sessions. So the rows are verified as before, and the sources hold no further state. The target
asks all sources directly for whatever a decoder has not returned, and only that path decides that a row is lost or a batch is skipped.
A decoder that fails once gets no further rows in that round.

## Measured

50 servers at 8 MiB/s, 8+2, alternately on 32 cores that ran four other such clusters. Every run was verified.

| | The target decodes | The sources decode |
| --- | --- | --- |
| Strided stall with two servers killed at 90%, s; the links need 6.25 | 9.91, 9.68, 8.63 | 8.55, 7.99, 7.78 |
| Bytes of the fullest link, against an even share of two mirrors | 1.64, 1.43, 1.55 | 1.18, 1.14, 1.04 |
| Rebuild of one server with 40 MiB, s | 6.46, 5.22, 4.74 | 3.95, 6.58, 4.12 |
| Its fullest link, MiB; the mean is 6.5 | 48, 32, 32 | 21, 44, 21 |

Those shards had four transfers each, and all chose the decoders with the lowest shard indexes. The choice among idle decoders is random since.

The sources of a server's rebuild are the other members of its groups, and a member of several groups sends a shard for each. That bounds the use of all links
whoever decodes: with 20 random groups on 200 servers the busiest source is in about four, and the mean is 0.9.

## What failed

A decoder first reported its own timeout as `kTimeout`. The target took that for a silent peer and stopped using it as a source, so a partition between
two sources failed every round. A scenario now covers that.
