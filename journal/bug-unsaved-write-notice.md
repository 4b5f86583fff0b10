# A data server acknowledges a write notice that it cannot save (open)

**Found by.** An independent tester, a model.

**Symptom.** During a metadata outage, a writer extends a file and crashes. Another program has filled the disks of both mirrors, or the disks hang, and both mirrors
restart in that outage. After a rewrite of only its head, the file replaces a saved one without an error. posix.md allows that only if no mirror gets the notice or none returns in time.

**Cause.** `NoticeRelay::handle_notice` replies before the save, and the write returns after a tenth of a lease in any case. `save_message_file` needs a new block, for which no
space is reserved. A failed save is repeated but not logged. Before 843ac32 every such restart lost the notice.

**Test.** `test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks`. `reproducers/clocks/stored_notices.py frozen_disk` shows the hung disks.
