# The library reported a size that an eviction took back

- **Found by** an independent tester, a model. `leasefs_stat` and another handle's `leasefs_fstat` gave 4100, and later 4.
- **Cause.** Both added the client's uncommitted writes to the size, as did listings.
- **Fix.** They first commit the writes that extend the file, as a `stat` on a mount does. Reporting only the committed size was rejected: a program
  that writes at that size would overwrite its own data.
- **Cost.** A commit and a second request while such writes exist. A handle's own `leasefs_fstat` does not commit its writes, and includes them until they are lost.
- **Test.** `test_size_from_a_library_stat_survives_an_eviction` and `test_library_listing_commits_the_writes_that_extend_a_file`
  in `tests/cluster/test_library_losses.py`, and `LibraryTest.SizeFromAnotherHandleIsCommitted`.
