# The listing of a data directory omitted a file on any error

**Found by** a reviewer, a model, by reading. A segment whose `stat` failed looked deleted, so recovery fell back to an
earlier version and reused its positions. An omitted first segment would have been truncated.

**Cause.** The listing ignored the error, in order to skip subdirectories.

**Fix.** It skips only files that are gone or not regular. An error for a log or segment makes the directory unusable and
names the file.

**Cost.** One unreadable inode takes its whole disk out of use until the operator removes the file.

**Tests.** `test_segment_that_cannot_be_examined_is_not_taken_for_missing` in `tests/cluster/test_disk_replacement.py`.
