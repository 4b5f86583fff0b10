# A hung data server could not be abandoned in a restore

**Found by** an independent tester, a model. Each `finish-restore` failed, also with `--abandon`, and `status` showed the server as up.

**Cause.** An open connection counted as presence, and a failed `DescribeDisks` ended the attempt before the abandoned names were read.

**Fix.** Such a server counts as absent. The restore also pings each server, and closes the connection after 10 s without a reply, which ends a wait for its inventory.

**Cost.** None.

**Tests.** `test_hung_server_can_be_abandoned`.
