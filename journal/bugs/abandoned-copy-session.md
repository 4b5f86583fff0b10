# An abandoned copy blocked writes for a minute

- **Found by** an independent tester, a model. The target of a rebalance was killed and the file deleted; the next write waited 59 s.
- **Cause.** A copy session keeps its segments on the source's disk, and only a timeout of one minute ended it.
- **Fix.** It also ends within 0.5 s after its connection closes or its replica is removed. The second covers a target that lost power.
- **Cost.** A copy from a replica that is removed meanwhile continues from another source.
- **Test.** `AbandonedSessionTest`.
