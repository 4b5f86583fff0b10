# A rename below a restricted directory makes a late replica diverge after a restore

Found by an independent tester, a model. It is a regression of a21780e.

**How it shows.** A file is written and renamed within a directory with mode 0750. After the backup, its only used stripe is written. In
the restore one mirror is stale and the other is late. A client writes another stripe, and then the late server starts. Its replica, with
the committed write, is set aside and the file is incomplete. docs/operations.md promises that it "is used if only other stripes were
written". With directory mode 0755, or with 4a339d2, it is used.

**Cause.** The rename sets `has_new_permissions`, which the backup contains, so both histories record the same permissions.
`are_histories_disjoint` compares only their numbers, not the mode, owner and restriction.

**Fix.** The replica is adopted if the file has its mode and owner, and no less restricted directories.

**Test.** `test_late_replica_of_a_renamed_file_is_adopted`
- **Cost.** Not measured. The permissions are compared only when a late replica is reported.
