# A rebalance ended with an unbalanced cluster

**Found by** an independent tester, a model. `rebalance --wait` succeeded in each case.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A new server in one of two racks got 2 replicas, beside 300 on each other one. | Only the fuller mirror was tried as the source, and it was soon in the other rack. | Each mirror is tried, the fullest first. |
| The same for a wide file in a small rack; found by reading. | No target could exceed the mean count of a file's replicas. | It can, up to the count that remains on the source. |
| A sparse file with 100 overwrites emptied its two servers. | Overwrites count as data in the estimated load. | The reported usage limits the load. While it does, a plan waits 3 s after the last move. |
| A server that a client could not reach for some seconds stayed empty. | A suspected server was neither a target nor awaited. | If no other move remains, a second plan includes such servers. If that has a move, the rebalance waits. |

**Cost.** A rebalance can take a minute longer. If the suspicion is renewed, `--wait` names the server and fails. The reported usage includes
overheads that the estimates lack, so with mostly tiny files the servers of an overwritten sparse file should still end below the others (from reading).

**Tests.** `test_rebalance_*` in `tests/cluster/test_move_planning.py`. `RebalanceEndsAlthoughTheEmptiestServerIsSuspected` asserted the last symptom.
`RebalanceAwaitsASuspectedTargetWithoutOtherMoves` replaces it, and still checks that the moves among the other servers end within 20 s.
