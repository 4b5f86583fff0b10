# `get` copied the holes of a restored file with an unreported loss

**Found by** an independent tester, a model. A file was open for writing in the backup, and another client later committed its tail. After
the restore, `get` copied its hole of 3 MiB as zeros.

**Cause.** The adoption of a newer replica reset `hole_bytes`, on which the refusal depends.

**Fix.** The inventory reports the visible bytes of each replica again. For a file with an unreported loss, the metadata server derives a
lower bound of the holes from them.

**Limit.** A stripe counts as dense if the data server that reports it first is of an earlier release.

**Tests.** In `tests/cluster/test_restore_marks.py`: `test_get_refuses_a_restored_file_with_holes_and_an_unreported_loss`, and as its
control `test_get_copies_a_dense_restored_file_with_an_unreported_loss`.
