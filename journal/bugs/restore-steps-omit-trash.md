# The steps of a restore did not end in a cluster with a trash

**Found by** an independent tester, a model. A trash entry had expired since the backup, and returned without data. `leasefs rm` could not remove it,
so `fsck` failed and stripes stayed degraded for at least 7 days.

**Cause.** The manual's step predates the check of the trash. Its `leasefs rm` also moves a file without data to the trash, where `fsck` lists it again.

**Fix.** The step has `trash purge --id`, and is repeated. The restore does not purge such entries itself: a server that was added after the backup, and is
unknown to the metadata, may still bring the data of a file that was undeleted.

**Cost.** One command for each entry.

**Test.** None. `restore_steps_omit_trash.py` of [procedures](../reviews/procedures.md) followed the new step. No program has changed.
