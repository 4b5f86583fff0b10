# After a `chmod` and a restore, a write set the late replica of another stripe aside

**Found by** an independent tester, a model. It was a regression of b2b4742. The file was marked incomplete when its newest mirror started late.

**Cause.** Permission records raised the version of every used stripe, which failed `are_histories_disjoint`.

**Fix.** While a server has not reported, a stripe that is unchanged since the restore gets no permission records. It is noted in the `Restoration`, and gets them before its
next commit record, so [no stripe has later bytes without them](restore-undoes-chmod-after-stripe-loss.md). If the late replica has permissions that the restore has not seen,
both histories have changed them, and it is still set aside: adopting it could expose private bytes.

**Cost.** One field in metadata format 5.

**Tests.** `test_late_replica_is_used_after_a_write_to_another_stripe`, and `tests/cluster/test_restore_late_permissions.py`.
