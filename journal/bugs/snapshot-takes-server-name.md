# A snapshot of a running data server took its name during a failover

**Found by** an independent tester, a model. A process on a copy of the directory registered with the new term first, and the owner was refused.

**Cause.** The copy has the [boot id of the last registration](resumed-server-skips-listing.md), which passed for proof of a restart.

**Fix.** The stored boot id is masked with a checksum of the kernel's boot id, the device and the canonical path. It is valid only in the same
directory on the same running kernel, where the directory's lock proves that the previous process has ended.

**What failed.** Storing the boot id only at a clean shutdown. Killed servers with new addresses were then marked down before they could
register, which `test_strided_overload_is_sent_once_and_fails_no_server` showed.

**Cost.** A server that starts at another address during a failover, after a reboot, a move of its directory or an upgrade, waits until its name is down: up to
four seconds by default.

**Limits.** Two containers on one kernel that see different directories of one device at the same path are not told apart.

**Test.** `test_snapshot_of_a_running_server_does_not_take_its_name`.
