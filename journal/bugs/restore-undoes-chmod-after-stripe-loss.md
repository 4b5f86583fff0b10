# A restore undid a `chmod` if one stripe was lost

**Found by** an independent tester, a model. A file was made private after the backup, and two stripes were written in turn. The first lost all its
mirrors. After a restore, the later bytes of the second were readable under the backup's mode.

**Cause.** Only the stripes of the first commit after the change got [the permission records](restore-undoes-chmod.md).

**Fix.** That commit appends them to every stripe that has a record. Any other stripe gets them with its first commit. If an abort is its first record,
the file's next commit records the permissions again.

**Cost.** Two records on each stripe that is in use, once for each change that a write follows. After a restore, they set late replicas aside, which
needed [another fix](permission-records-set-late-replica-aside.md).

**Test.** `test_stripe_that_survives_a_restore_keeps_the_mode_of_its_write` in `tests/cluster/test_restore_permission_records.py`.
