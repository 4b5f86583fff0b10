# A count record makes a late replica without later data diverge

Found by an independent tester, a model. It is a regression of 5294ec4.

**How it shows.** Stripe 0 is written before the backup, and stripe 1 for the first time after it. In the restore one mirror of stripe 0
is stale and the other is late. A client writes stripe 0, and then the late server starts. The file has every committed byte, but is
incomplete until `accept-loss`. If stripe 1 was used before the backup, or with 4a339d2, it is readable.

**Cause.** `append_count_record` raises the version of stripe 0. `process_inventory_entry` rejects any replica that is ahead of the
version at the fork, even if its later records change no byte.

**Fix.** The replica is still set aside, because its versions belong to other records, but the file is not marked if the replica has no
commit, truncate, growth or abort from after the backup, no other permissions, and no count above the stripes that are known.

**Limit.** The file is still marked if the replica has other permissions than the file, or if the new stripe is [reported only after it](late-new-stripe-leaves-mark.md).

**Test.** `test_late_replica_without_later_data_does_not_mark_the_file`
- **Cost.** Not measured. The file is still marked if the replica's permissions differ, or if the new stripe is reported later.
