# A server whose only disk was dead counted as a mirror

**Found by** an independent tester, a model. Its disk failed every operation, and `status` showed it as up with no degraded
stripe. Replacing another disk then lost files.

**Cause.** A single directory had no probes, and the failure detector sees only stalls.

**Fix.** Every directory is probed, and a server without a working disk is down. The probe reads the identity from the
device, since a cached inode opens on a dead one. If all disks hang while idle, the heartbeat reports a stall after
`disk_timeout`.

**Cost.** One read of 4 KiB per disk and second. A single disk that can be read but not written is now taken out of use.

**Tests.** `ServerIsNotReadyWhileItsOnlyDiskFails` and `ServerReportsAStallIfItsOnlyDiskHangsWhileIdle` in
`tests/unit/data/damage_test.cpp`; `test_replicas_of_a_dead_single_disk_are_degraded_and_rebuilt` in
`tests/cluster/test_disk_replacement.py`.
