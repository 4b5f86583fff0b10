# A count record on a late replica still marks a changed or open file (superseded)

Found by an independent tester, a model. Both cases are gaps in 5d00ddf, and remain from the regression of 5294ec4.

**How it shows.** As in [the earlier bug](count-record-sets-late-replica-aside.md), a late replica is ahead only by a count record. The
file has every committed byte, but is incomplete until `accept-loss` if

1. the stripe was also written after the backup, and the other mirror has reported that commit, or
2. the file's first writer since the restore has not committed when the late server reports.

`docs/design/metadata-format.md` promises no mark if the replica's later records change no byte, size or permission.

**Cause.** In case 1, `is_replica_redundant` compares the replica with the backup instead of the version at the fork. In case 2,
`process_inventory_entry` rejected the replica in the branch for a file that is not forked, which did not call that function.

**Fix.** That branch now calls it, at no cost. Case 1 is open: the fork keeps only the version of the adopted replica, which does not show
whether the late replica's further records are commits. A guess could hide a loss, and more state is a format change.

**Tests.** `test_late_replica_without_later_data_does_not_mark_an_open_file`, `test_late_replica_with_a_later_commit_marks_an_open_file`.
Expected to fail: `test_late_replica_with_only_reported_commits_does_not_mark_the_file`

**Superseded.** [restore-decides-once](../restore-decides-once.md) removed the adoption of late replicas and these tests.
