# `df` shows more than fits beside another client's open file (open)

**Found by** an independent tester, a model. With a recalled handle, `df` showed 237 MiB and 165 MiB fitted. With three disks per server and an open
handle, it showed 163 MiB and 105 MiB fitted.

**Cause.** The replacement reserve counted only for handles with a write segment. The cause with several disks is unknown; no fix for it was tried.

**Partial fix.** Since commit 893a4a8, the reserve of every file counts.

**Test.** `test_available_space_fits_beside_an_open_file_of_another_client`; `3-open` is an expected failure.
