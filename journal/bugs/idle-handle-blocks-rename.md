# The idle descriptor of a crashed mount blocks the rename of a complete file (specified)

- **Found by** an independent tester, a model. Since 52df505, a rename of the file or its directory waits for the lease and gives `EIO`. No data is lost.
- **Cause.** A rename flushes every layout that may write, and the metadata server cannot tell whether a crashed one had writes.
- **Fix.** None has been tried. Without the flush, [a file with lost stores replaces another](writers-without-segments.md).
- **Test.** `test_idle_handle_does_not_prevent_the_rename_of_a_complete_file`, expected to fail.

**Since specified.** `test_idle_handle_prevents_a_replacement_only_if_its_mount_crashes` has replaced that test.
