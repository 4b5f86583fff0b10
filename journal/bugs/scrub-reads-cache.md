# A scrub verified the page cache

**Found by** an independent tester, a model. A byte changed on the device below a cached page. The scrub found nothing, and
the file was lost with the mirror's disk.

**Cause.** All reads were buffered, and used open files, which also hid a removed one.

**Fix.** A scrub opens each file by name and reads with `O_DIRECT`. So does the second read of a suspect chunk, which would
otherwise clear it. If no peer has the chunk, the replica copies it from its own cached page or open file.

**Rejected.** `POSIX_FADV_DONTNEED`, except on file systems without direct I/O: it skips mapped and dirty pages, and discards
what may be the last intact copy.

**Cost.** A scrub always reads the device, and opens a file for each segment of a transfer.

**Tests.** `test_next_disk_can_be_replaced_after_a_scrub` in `tests/cluster/test_disk_replacement.py`;
`ScrubRestoresARemovedLogWithoutAMirrorFromItsOpenFile` in `tests/unit/data/damage_test.cpp`.
