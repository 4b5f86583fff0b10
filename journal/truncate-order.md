# Truncates against uncommitted writes

## Problem

Only a truncate below the committed size recalled other writers. So `O_TRUNC` of a file whose writes were all uncommitted
did nothing, and they reappeared behind the new content. The shortcut existed because every rank of a job may truncate.

## Options

| Option | Callbacks for N ranks | Verdict |
| --- | --- | --- |
| Flush the other writers, as SYNCREAD does | N * N / 2 if the ranks arrive one by one | Rejected |
| Give the truncate a stamp | None | The size after a commit would depend on the stamps of its extents, which the metadata server does not have |
| Recall the range beyond the new size | At most N, since the range stays returned | Chosen |

With `O_TRUNC` that range is the whole file, and each OPEN would recall the grant of the one before it, in a chain of N round
trips. So such an OPEN beside other writers starts without a writable segment, and the first write asks for one: 60
simulated ranks cause one recall. A file's shared writers are indexed by the end of their last segment, so that a truncate
that recalls nobody also visits nobody.

CPU time of the metadata server in `scale_test`, when all clients call at once (one run, on a loaded machine):

| Clients | OPEN with `O_TRUNC` | Truncates to one size, with their recalls |
| --- | --- | --- |
| 4,000 | 0.09 s | 0.16 s |
| 16,000 | 0.42 s | 1.02 s |
