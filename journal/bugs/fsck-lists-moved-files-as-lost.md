# After a restore, fsck listed intact files like deleted ones

**Found by** an independent tester, a model. Both mirrors had moved since the backup. Until they were copied back, `fsck` printed
`0 of 2 replicas are in sync and up` for up to 63 of 96 readable files, and the manual said to remove such files.

**Cause.** `fsck` looked only at replicas in sync, while the inventory adopts moved ones as retired. A stripe on servers
that were down had the same text.

**Fix.** For a stripe without a usable replica, `fsck` inspects the retired and syncing ones. It names the servers that store data, or else those
that are down, have a failed disk or do not answer. Only otherwise does it print `no data server has its data`, the text to which the manual refers.

**Cost.** One status request for each pass. While a server is lost for good, deleted files name it, and the operator decides.

**Tests.** `test_fsck_tells_a_moved_file_from_a_deleted_one` and `test_fsck_names_a_server_that_may_have_the_only_replica` in
`tests/cluster/test_operator_procedures.py`.
