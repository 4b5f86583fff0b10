# A restore marked intact files if data servers had joined during an upgrade

**Found by** an independent tester, a model. Two new data servers joined while the metadata server still ran commit 8280f62. After a restore of a backup
from that time, an intact file was incomplete. It was a regression of the detection of disks that were replaced under an earlier release.

**Cause.** That metadata server stores no `first_boot_id`, so the server's own differed from the backup's 0 and counted as a new identity.

**Fix.** For a server that an earlier release has added, the difference is ignored if its `empty_disk_incarnation` is from before the backup. Disks that
were initialized later have a later incarnation, or 0. Ignoring every `first_boot_id` of 0 would miss a replacement under commit 24c85e6.

**Limits**, from reading. A data server of commit 24c85e6 that joined in this way still counts as replaced, because it stores no incarnation. If a server
from an earlier release gets disks back that had been replaced before the backup, its report can count as complete.

**Test.** `test_servers_that_joined_during_an_upgrade_mark_no_file_after_a_restore` in `tests/cluster/test_restore_permission_records.py`.
