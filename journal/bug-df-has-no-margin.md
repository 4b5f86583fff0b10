# The space that `df` shows does not fit into one file (open)

**Found by.** An independent tester, a model.

**Symptom.** On an empty cluster of equal servers, `ENOSPC` comes about 2% early.

**Cause.** `df` shows exactly two thirds of the free space. It ignores the margin of the replacement reserve, and probably
the framing of records and the last grant matter too.

**Tried.** Subtracting 1/32 from `available_bytes` in `stat_file_system`, if `target_count` is above 0, passed with three and
four servers. It was withdrawn because it hides another open bug: the case `1-recalled` of
`test_available_space_fits_beside_an_open_file_of_another_client` then passes, although `df` still omits that reserve.

**Test.** `test_available_space_of_equal_servers_fits_into_one_file` in tests/applications/test_allocated_bytes.py is
expected to fail.
