# A killed process's truncate or unlink removed the next job's file

Found by an independent tester, a model. A job was killed in `ftruncate` or `unlink` while its mount was cut off for 2 s. The next job saved the file on
another machine. Then TCP delivered the request.

## Cause

The mount answers for a killed caller, and the `Precondition` stops only further transmissions. A request that had left could take effect at any time. The same holds for a
library client that is killed, a mount that crashes, and a call that times out.

## Options

| Option | Verdict |
| --- | --- |
| Keep the caller until the reply | SIGKILL would wait 120 s again, and a library cannot delay its own death |
| The server refuses any request after a deadline | Every call on a slow link or an overloaded server would need two attempts |
| The server asks the client before it acts | The answer can be late too |
| Refuse if the file has changed since the departure | Right, but a file with continuous commits starves the call, and a truncate's own recall causes commits |
| The same with a deadline that grows | Chosen |

REMOVE, RENAME, SETATTRIBUTES, SETEXTENDEDATTRIBUTE and a truncating OPEN carry a cluster time before which their caller does not return. The server refuses them if
an inode on their path has changed since, and a caller that still waits sends a new one. The first deadline is the departure, plus 10 ms on a mount. Each further one leaves
twice the duration of the last attempt, and the mount answers no signal until then.

The times of changes are in memory, in a table of 16,384 slots. A collision or a failover costs one more attempt. The rename of a directory depends on every change in the cluster, since
the server keeps no time for a tree. A truncate to the present size is exempt, because all ranks of a job send one.

## What remains

A killed request still takes effect late if nobody has touched the file. A library client or a mount that dies during a second attempt cannot keep its
deadline; the next job must then have saved within twice the duration of the first attempt.

## Cost

No request more unless the file changes during the call. A truncate that makes other writers commit recalls them twice. During a second attempt, a kill can wait up to 30 s if the server stalls.

Tests: `LateRequestScenario`, `applications/test_killed_callers.py`.
