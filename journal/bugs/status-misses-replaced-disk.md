# `status` missed a disk that had just been replaced

**Found by** an independent tester, a model. For up to a second after `umount --lazy`, `degraded_stripe_count` was 0. A
script that went on to the next disk lost files.

**Cause.** The probe of `status` proved only that the process ran.

**Fix.** The server checks the path and reads the identity of each disk before it answers. If one fails, is stalled, or its
path cannot be examined within 0.5 s, none of the server's replicas counts as a mirror for that `status`. A read that is
merely slow does not count, or every busy disk would.

**Cost.** `status` reads one block per disk, and can take 0.5 s longer under load. During a stall it overstates the degraded
stripes, since the metadata server does not know the disk of a replica.

**Tests.** `test_disks_can_be_replaced_in_turn_without_a_pause` in `tests/cluster/test_disk_replacement.py`.
