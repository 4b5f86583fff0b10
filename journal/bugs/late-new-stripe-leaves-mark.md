# After a restore, a late report of a new stripe leaves the file incomplete (superseded)

- **Found by** a model, as a limit of [the fix for count records](count-record-sets-late-replica-aside.md). Stripe 1 is first written after the backup, and only a late server has it. A client writes stripe 0 before that server starts. No committed byte is missing, but the file is incomplete until `accept-loss`.
- **Cause.** The late replica of stripe 0 counts two used stripes while only one is known, so `is_replica_redundant()` fails and the file is marked. The report of stripe 1 follows, and does not remove the mark.
- **Test.** `test_late_report_of_a_new_stripe_leaves_the_file_readable`.
