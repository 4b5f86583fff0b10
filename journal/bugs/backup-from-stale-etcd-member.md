# A damaged etcd member gave old backups

**Found by** an independent tester, a model. One bit of `leasefs/head` flipped on one member, which then failed the condition
of every append. `metadata backup` asked that member first, and saved its state with exit status 0.

**Cause.** The command trusted one member's head, and no checksum covers that key.

**Fix.** The backup must reach the highest head of all members that answer, and changes the member if the journal ends earlier.
The member itself rejoins at its next start ([bug-etcd-damaged-database](etcd-damaged-database.md)).

**Cost.** Up to 2 s for each member that hangs.

**Test.** `test_backup_is_current_although_one_member_applies_no_entries` in `tests/cluster/test_etcd_members.py`.

That test starts the damaged member as plain `etcd`, because the check at its start would repair it. Changing the file under a running
member had no effect on the newest value in several attempts.
