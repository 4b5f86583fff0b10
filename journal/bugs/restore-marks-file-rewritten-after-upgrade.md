# A restore marked a file that was rewritten after an upgrade

**Found by** an independent tester, a model. A writer crashed under an earlier release, and the file was rewritten after the upgrade. After
a restore it gave `EIO` until `accept-loss`.

**Cause.** The abort record had no [loss status](restore-marks-intact-file.md), and only files with a status got a new one.

**Fix.** A file with lost transactions gets a status with its next commit, size change or report. The first version missed `O_TRUNC`, because a
truncate to 0 reset the count before it was read.

**Cost.** One record on each stripe.

**Test.** `test_file_that_is_rewritten_after_an_upgrade_is_readable_after_a_restore` in `tests/cluster/test_restore_lost_evidence.py`.
