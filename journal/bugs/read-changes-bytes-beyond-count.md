# A library read beside a truncate changes bytes beyond its count (open)

**Found by** an independent tester, a model. `leasefs_pread` returned 1,000, and 4 MiB after those had changed, partly to the truncated data.

**Cause.** Each attempt reads into the caller's buffer, and is repeated with a smaller size after a truncate. The returned bytes are right, and mounts are not affected.

**Options.** Any client can truncate at any time, so only a copy of every read's buffer could restore them, which slows each restart.
The next step is to keep the replies until the attempt is known to be final, for the reads that fit the read window.

**Test.** `test_read_beside_a_truncate_keeps_the_bytes_beyond_its_count`, an expected failure.
