# Killing a job created a replica on every stripe of its files

- **Found by** an independent tester, a model. 9 kB in 1,500 files became 240,000 replicas and 1.9 GiB. With 4,000 files of 800 stripes, there were nine failovers in 30 s.
- **Cause.** The abort record went to all stripes, and a record creates a log. The poll for unreported replicas then visited those of 4,096 files in one step.
- **Fix.** The metadata server first asks the data servers which stripes at version 0 have a log; see [limits-and-admission](../limits-and-admission.md). The poll and the trimming of records are paced by stripes.
- **Cost.** One round of calls for up to 1,024 aborted files. Nothing without an abort.
- **Tests.** `ManyFilesTest.KilledJobCreatesNoReplica`, `CommitTest.AbortReachesOnlyStripesThatMayHaveBatches`.
