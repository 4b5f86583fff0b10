# An unlock wrote back each dirty page separately

**Found by.** An independent tester, a model.

**Symptom.** An unlock after 2.6 MB of stores took 68 s, on a full cluster with injected faults.

**Cause.** Not `ENOSPC`: only the first write-back waits for space, and the others fail at once. An unlock invalidates the file's pages, and the kernel then writes back one page
at a time. Each takes a journal write, for its commit or for its mark. For 650 pages on a loaded machine, the unlock took 7 to 10 s on a full cluster and 13 to 15 s on an empty one.
The result is right in both cases.

**Fix.** [A write-back of the whole file](../mapped-last-page.md#the-unlock) precedes the invalidation.

**Test.** `test_unlock_needs_no_journal_record_for_each_page` in tests/applications/test_failed_write_backs.py.
