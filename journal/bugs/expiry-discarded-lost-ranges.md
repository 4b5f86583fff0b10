# The expiry of an idle mount discarded the lost ranges of an abort

- **Found by** an independent tester, a model, in the code. Another client repeated the aborted writes and the mount reported no loss, but the rename still gave `EIO`.
- **Cause.** Both aborts shared one `UnreportedLoss`, whose `lost_ranges` are cleared if any are unknown.
- **Fix.** Aborts with and without known ranges get separate entries, until the file has the maximum of 8.
- **Cost.** None.
- **Test.** `test_expiry_of_an_idle_mount_keeps_the_lost_ranges_of_an_abort`.
