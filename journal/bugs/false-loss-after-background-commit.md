# A background commit that had taken effect was reported as lost

Its author, a model, had [noted the case](../commit-by-age.md); the simulator shows it. The reply to a background commit was lost, and a partition outlasted both `operation_timeout` and the lease.
The writes were saved, but `close` gave `EIO` and the file was marked.

After the timeout the mount repeated the commit with a new request id, for which the server had no outcome. It now goes on with the same request.

A loss that did not happen is still reported if a call gives up before the answer, or if the partition outlasts the ten minutes for which outcomes are kept. The client cannot know better, and the
bytes stay readable. The same holds for a hole in a merged lost range: an exact list has no bound, and an error is the safe side.

Cost: none. Test: `CommitByAgeScenario.UnansweredBackgroundCommitIsNoLossAfterAnExpiry`.
