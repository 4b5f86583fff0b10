# A count record makes a late replica without later data diverge (open)

Found by an independent tester, a model. It is a regression of 5294ec4.

**How it shows.** Stripe 0 is written before the backup, and stripe 1 for the first time after it. In the restore one mirror of stripe 0
is stale and the other is late. A client writes stripe 0, and then the late server starts. The file has every committed byte, but is
incomplete until `accept-loss`. If stripe 1 was used before the backup, or with 4a339d2, it is readable.

**Cause.** `append_count_record` raises the version of stripe 0. `process_inventory_entry` rejects any replica that is ahead of the
version at the fork, even if its later records change no byte.

**Test.** `test_late_replica_without_later_data_does_not_mark_the_file`
