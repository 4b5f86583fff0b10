# A disk that is too small for a replica counts as its reserve (open)

**Found by** an independent tester, a model. One file fills servers with disks of 28 and 92 MiB, and a server fails. `close` gives `ETIMEDOUT`,
and returned writes are lost. 24c85e6 and 8280f62 fail too.

**Cause** (from reading). `DiskRouter::reserve_space` accepts a disk that lacks 1/8 of a part of the reserve, but the part's margin is 1/32.

**No fix was tried.** A lower tolerance is probably not enough: a part that fits no disk is halved, and the halves go to the same small disk.
The file must stop growing before its replacement fits no disk.

**Test.** `test_file_that_fills_unequal_disks_survives_a_server_failure` in `tests/cluster/test_move_estimates.py`, an expected failure.
