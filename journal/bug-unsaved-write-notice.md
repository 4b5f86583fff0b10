# A data server acknowledges a write notice that it cannot save (open)

**Found by.** An independent tester, a model.

**Symptom.** During a metadata outage, a writer extends a file and crashes. Another program has filled the disks of both mirrors, or the disks hang, and both mirrors
restart in that outage. After a rewrite of only its head, the file replaces a saved one without an error. posix.md allows that only if no mirror gets the notice or none returns in time.

**Cause.** `NoticeRelay::handle_notice` replies before the save, and the write returns after a tenth of a lease in any case. `save_message_file` needs a new block, for which no
space is reserved. A failed save is repeated. Before 843ac32 every such restart lost the notice.

**Test.** `test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks`. `reproducers/clocks/stored_notices.py frozen_disk` shows the hung disks.

**Done.** The first of consecutive failed saves on a disk is logged (`test_failed_save_of_write_notices_is_logged_once`). That does not prevent the loss.

**Considered, not built.**

| Change | Why not |
| --- | --- |
| Reply only after the save | No effect: `WriteNotice::relay_notice` ignores the replies, and the write returns at its deadline. |
| Fail or block the write until a mirror has saved the notice | Writes would stop during a metadata outage with full or slow disks, or with data servers of earlier releases. |
| A spare file that is removed at ENOSPC | The program that fills the disk can take the freed block first. |
| A preallocated file with two slots that are overwritten in place | Probably right for full disks, but a new disk format that needs crash and upgrade tests, for which there was no time. It does not help with hung disks. |
