# Converting a file that is in use

## Problem

A file kept its redundancy, striping and compression for life. Old checkpoints could not leave their mirrors, and data that was written on an idle cluster stayed uncompressed.
The options were judged from the code; only the chosen ones were built.

## Where the second form lives

| Option | Why not |
| --- | --- |
| Copy and rename | Another inode: descriptors, locks and hard links stay with the old one |
| Data servers convert each stripe in place | Cannot change the striping, and a file would have two schemes in every planner |
| A hidden file, whose replicas the data servers rename at the switch | Not atomic, and an old disk has replicas with the same name and version |
| Inodes point to a separate file object | About 40 conversions between the two ids, in quotas, leases, locks and the trash |
| A hidden file, and a storage id in each file (chosen) | About 15 conversions, all at the border to the data servers. A missed one loses an update, but deletes no live data. |

The target is an ordinary open file without a name, so commits, repairs, space grants, failovers and its deletion after a crash need no new code.

## Who copies

A client can already restripe, compress and encode. The metadata server and the data servers cannot, and must not depend on the client's code. So the command runs in the
foreground, and every byte passes its machine twice. A large tree can be divided among several commands.

## Stamps

With all writers recalled at the switch, no uncommitted write remains that new stamps could beat. The report of a lost write can still come later, and must hide exactly the
older bytes. Copying the stamps settles that, and also makes the passes idempotent: a later pass writes the changed extents, and the higher stamp wins.
The price is that a file of small records keeps its many extents.

A pass cannot select extents by a stamp threshold, because an earlier write may commit later. It compares a 64-bit fingerprint of each stripe's extents in each 16 MiB.

## Open layouts

The first plan removed the layouts at the switch, since clients already reopen after a revocation. An idle reader would then not keep its file through an unlink.
Changing the striping of a live layout would touch staging buffers, space grants and every read in flight. So the layouts stay, without rights, until their clients have replaced them.

## Not done

- A restore of an earlier backup does not connect the new storage with the old name. The stripe records would have to carry the file's id.
- A truncate restarts the copy.
