# A requeued job needed an operator

- **Found by** an independent tester, a model. The rename of a fully rewritten checkpoint failed if it had padding, or if the job had restarted within a lease of a power loss. A rewritten pointer file stayed marked, and so did a small file that was migrated before its rewrite.
- **Cause.** A rewrite had to fill every hole. A power loss closes no connection, so the new job's descriptors preceded the silence. A truncate did not count as evidence of the file's end, and a migration dropped the aborted batches that did.
- **Fix.** [Three kinds of evidence](../loss-rules.md#requeued-jobs) of a new job. A migration first asks the replicas whether each crashed writer has left a batch.
- **Open.** Padding after a crash, and the other [histories with the same messages](../loss-rules.md#histories-with-the-same-messages).
- **Tests.** `test_requeues.py`, `RewriteOfASmallFileCountsIfTheAbortedBatchesWereKnown`.
