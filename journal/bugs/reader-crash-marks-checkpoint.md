# The crash of a reader made the last good checkpoint unreadable

- **Found by** an independent tester, a model. A Fortran job only read the checkpoint, through `O_RDWR`, and its node failed. Below `require_complete`, the file gave `EIO` until `accept-loss`.
- **Cause.** The end of every writable layout set `may_be_incomplete`.
- **Fix.** Such a layout is [idle](../loss-rules.md#idle-layouts) until some descriptor of the file writes.
- **Tests.** `test_crash_of_a_reader_with_a_writable_descriptor_marks_nothing`, and the two tests after it for the other direction.
