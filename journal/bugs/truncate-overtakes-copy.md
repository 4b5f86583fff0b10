# A truncate could overtake a killed `copy_file_range`

**Found by** an independent tester, a model, by reading. Another did not reproduce it with 32 killed copies.

**Cause.** A truncate waited for the abandoned requests with its node in their header, and that of a copy names the source.

**Fix.** It waits for each abandoned request that writes to its file.

**Cost.** None.

**Test.** `TruncateWaitsForAnAbandonedCopyIntoItsFile`.
