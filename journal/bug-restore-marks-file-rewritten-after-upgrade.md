# A restore marked a file that was rewritten after an upgrade (open)

**Found by** an independent tester, a model. A writer crashed under an earlier release, and the file was rewritten after the upgrade. After
a restore it gave `EIO` until `accept-loss`.

**Cause.** The abort record had no [loss status](bug-restore-marks-intact-file.md), and only files with a status got a new one.

**Fix.** A file with lost transactions gets a status with its next commit, size change or report.

**Cost.** One record on each stripe.

**Limit.** A truncate to 0 resets that count first, so a file that is rewritten with `O_TRUNC` is still marked.
Expected to fail: the parameter `True` of the test.

**Test.** `test_file_that_is_rewritten_after_an_upgrade_is_readable_after_a_restore` in `tests/cluster/test_restore_lost_evidence.py`.
