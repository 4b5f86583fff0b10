# A restore undid a `chmod` from before or during an upgrade

**Found by** an independent tester, a model. A file was made private before or during a rolling upgrade, and written after it. After a restore, those
bytes were readable under the backup's mode.

| Cause | Fix |
| --- | --- |
| Earlier formats do not track changes of the permissions | Every file from such a format records its permissions with its first commit after the upgrade |
| An earlier data server compacts the mode record into the last transaction of layout 1 | `decode_summary()` reads the mode from there |
| Only the first report of a version set the permissions | Any report with a higher number does, until the file's first change |

**Cost.** Two more records on each stripe of an older file that is written again.

**Limits.** Bytes that were only written under an earlier metadata server have no permission records. An earlier data server's compaction loses the owner,
because it keeps the highest value instead of the last; commit abdb37c loses the mode too.

**Test.** `test_write_after_an_upgrade_keeps_its_mode_across_a_restore` in `tests/cluster/test_restore_permission_records.py`.
