# A data server acknowledges a write notice that it cannot save (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

Fixed for full disks; open for disks that hang.

**Found by.** An independent tester, a model.

**Symptom.** During a metadata outage, a writer extends a file and crashes. Another program has filled the disks of both mirrors, or the disks hang, and both mirrors
restart in that outage. After a rewrite of only its head, the file replaces a saved one without an error.

**Cause.** `NoticeRelay::handle_notice` replies before the save, and the write returns after a tenth of a lease in any case. `save_message_file` needs a new block, for which no
space was reserved. Before 843ac32 every such restart lost the notice.

**Fix.** Each disk gets the file `write-notices-reserve` in the background, once it has the space. If the ordinary save fails, the notices overwrite the older of its two slots, so a torn
write leaves the previous ones. A start merges both files. The reserve is cleared when the ordinary file is current again. Both failures are logged once.

**Cost.** 128 KiB and one inode on each disk, written once. Nothing else is written while the ordinary save works. Earlier releases ignore the file.

**Tests.** `test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks`, `test_consecutive_notices_survive_restarts_on_disks_that_stay_full` (tmpfs, and ext4 with a power loss),
`test_full_disk_without_a_reserve_opens_and_gets_one_later`, `ReservedMessageFileTest`.

**Changed tests.** Three limits on the bytes of a simulated disk now leave out the new file. The new disk operations also shift the simulator's random numbers, and two unit tests had passed only by their seed:

| Test | Failing seeds of 30 without the reserve | Change |
| --- | --- | --- |
| `ReturningDiskTest.ChunkIsNotGivenUpWhileTheDiskIsAbsent` | 10: the power loss undid the removal of the damaged copy, and a read directly after the start failed on it | Syncs the directories first |
| `BusyCompactionTest.GarbageOnLargeDiskIsFreedEachMinute` | 17: it counted spare segments and preallocated blocks | Limits the log to 16 MiB, not the disk to 24 MiB |

**Still open.**

- The disks hang: `test_relayed_notice_survives_a_restart_of_mirrors_with_hung_disks` is expected to fail.
- A slot holds at least 1,800 notices. With more, it keeps the last set that fitted.
- A disk that has been full since the upgrade has no reserve, and a copy-on-write file system may need space to overwrite it. Only tmpfs and ext4 were tested.

**Considered, not built.**

| Change | Why not |
| --- | --- |
| Reply only after the save | No effect: `WriteNotice::relay_notice` ignores the replies, and the write returns at its deadline. |
| Fail or block the write until a mirror has saved the notice | Writes would stop during a metadata outage with full or slow disks, or with data servers of earlier releases. |
| A spare file that is removed at ENOSPC | The program that fills the disk can take the freed block first. |
