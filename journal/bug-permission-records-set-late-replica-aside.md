# After a `chmod` and a restore, a write sets the late replica of another stripe aside (open)

- **Found by** an independent tester, a model. It is a regression of b2b4742. The file is marked incomplete when its newest mirror starts late.
- **Cause,** from reading. Permission records raise the version of every used stripe, which fails `are_histories_disjoint`.
- **Fix.** None has been tried. Undoing that commit would [expose private bytes](bug-restore-undoes-chmod-after-stripe-loss.md) again.
- **Test.** `test_late_replica_is_used_after_a_write_to_another_stripe`, expected to fail.
