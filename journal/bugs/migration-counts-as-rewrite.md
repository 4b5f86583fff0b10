# A migration counted as the rewrite of a crashed writer's file

- **Found by** an independent tester, a model. A writer without a segment crashed, and `migrate` converted its file before the eviction. The state ended, and half a checkpoint replaced the good one.
- **Cause.** The copy's layouts were excluded only if the file already had a loss. The eviction then counted every layout since the disconnection as a rewriter.
- **Fix.** A migration of a file that is open for writing stores that bound too. It also waits for a silent writer, because it would void a rewrite that has begun.
- **Test.** `CopyBeforeTheEvictionOfACrashedWriterIsNoRewrite`.
