# The recall of a client during grace missed a layout that closed meanwhile

**Found by** the simulator's fence checker, with seed 265. It was not reproduced on real processes.

**Symptom.** After a failover, the recall of a client succeeded, and data servers still accepted a ticket of a layout that had been open when it began.

**Cause.** The recall listed the client's files only after it had polled for the client's reclaim. A layout that closed during that wait got no fence.

**Fix.** It lists them on arrival and after each poll. This has no cost.

**Test.** That seed, which fails without the fix. There is no scripted scenario.
