# A restore of a later backup prefers a replica from before the previous restore (superseded)

Found by an independent tester, a model. It is a regression of 56802c8.

**How it shows.** One data server has the only replica with three commits to stripe 0, and misses a restore. A client commits to stripe 1,
a second backup is taken, and the client commits to stripe 0. The second backup is restored, and that server starts first. The file is
marked, and after `accept-loss` it has the three older commits, but not the latest one, which is only in the `diverged-*` files. Commit
0ba6e3f also marks the file, but keeps the latest commit and sets the older replica aside. So does 56802c8 if that server starts last.

If only one replica with the latest commit remains, and the file is written before its server starts, that commit is lost without a mark.
Commit 0ba6e3f marks the file at the first report.

**Cause.** `may_have_been_adopted` accepts the older replica, because the backup has no commit to its stripe.
`conflicts_with_adopted_replica` then rejects the replicas of the later history, whose version is lower. After a fork, they count as stale mirrors.

**Tests.** `test_restore_of_a_later_backup_keeps_the_latest_commit`, `test_commit_after_a_later_backup_is_noticed_after_a_change`
