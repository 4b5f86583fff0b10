# An upgrade made a file of many descriptors unreadable

**Found by** an independent tester, a model. Under 0.2.0, one descriptor stayed open while over 65,536 others wrote to its stripe, and committed last.
After the upgrade both mirrors lacked committed data.

**Cause.** The replay repeats the last commits under higher versions. A replica recognized a repetition by its table of finished
transactions, which keeps only the 65,536 highest layout ids.

**Fix.** Such commits have their own kind, which a replica that had all batches skips. That also opens the files that 0.3.0 has left
unreadable; see [the decision](../upgrade-replay.md). A restore no longer takes a forgotten writer for one without a later commit.

**Cost.** A new kind of stripe record.

**Tests.** `LegacyCommitTest`, `LegacyReplayTest.PendingCommitOfAnEarlierFormatIsMarked`, and in `make soak`
`test_commit_of_a_forgotten_layout_stays_readable`.
