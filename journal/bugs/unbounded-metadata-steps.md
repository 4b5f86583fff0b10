# Directory pages, deep trees and many locks stopped the metadata server's thread

- **Found by** an independent tester, a model. Any user could cause 7 to 9 failovers in 30 s with `getxattr` on a directory without access. A start took 140 s with a tree of depth 50,000, and 24 s with 96,000 locks on one file.
- **Cause.** The page copied as many entries as its cursor named, before the access check. Each entry of a snapshot visited all its ancestors. The locks of a file were one vector.
- **Fix.** The page checks access first, copies nothing that it skips, and skips at most 65,536 entries. A snapshot sums its trees once, so deep trees of earlier releases load in linear time, and new ones end at depth 4,096.
  Locks have an interval index. A release visits at most 1,024 waiters that it cannot wake, and a new shared lock visits none. Waiters do not count as running requests, and an unlock is never refused for overload. An inode has at most 65,000 links, as in ext4.
- **Tests.** `TreeLimitsTest`, `DeepTreeTest`, `LockTableTest`, `LockTest.WaitersBeyondTheRequestLimitBlockNoOtherRequest`.
