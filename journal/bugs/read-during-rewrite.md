# A read during a rewrite returned zeros

An independent tester, a model, let one client repeat `open(O_TRUNC)`, `write` and `close` while another read over a slow link. Some reads returned
256 KiB of zeros.

The truncate fenced the READ, which was sent again with the new ticket and found a hole. By the time of the reply the file had its old size again,
so the reader saw no reason to repeat it. A read with a single READ also skipped the comparison of change counts.

That shortcut now applies only within one epoch; every shrinking truncate starts a new one. Otherwise the read is repeated like any that overlaps
a commit, with the same bound. It costs a second read only if both the epoch and the change count have changed.

`RewriteTest` in `tests/unit/client/read/rewrite_test.cpp` shows it. Its first two versions passed without the fix: a read-only handle without a view
lease repeats the read anyway, and the mirror's refusal restarted the READ after the test had restored the data.
