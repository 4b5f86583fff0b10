# `fsck` passed a file without replicas in the trash or behind a link

**Found by.** An independent tester, a model.

**Symptom.** Both `fsck /` and `fsck /link` exited with 0; `undelete` then restored a file that gave `EIO`.

**Cause.** The check walked only names, did not follow a link as its argument, and accepted other live ids unchecked.

**Fix.** It follows its argument, then checks the trash below it. For `/` it also checks each stored file that exists
without having been seen.

**Cost.** `fsck` takes longer in proportion to the trash.

**Test.** `test_files_without_a_plain_path` in tests/cluster/test_fsck_coverage.py.
