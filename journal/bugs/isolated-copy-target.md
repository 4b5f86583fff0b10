# A new replica that could not reach its sources failed commits

**Found by** independent testers, models. The target of a drain reached the metadata server and the clients, but not the two mirrors.
`close` gave `ETIMEDOUT`, although both mirrors were up and had the writes.

**Cause.** A commit needs every writable replica. The target stayed syncing for ever, and nobody noticed that.

**What failed.** The first fix had the committing client report a target whose CONFIRM did not advance. A second tester broke it twice. A repair
whose batches need no CONFIRM waits at the metadata server instead. And a client may reject only two servers per minute, so with four bad
targets `close` never returned.

**Fix.** `CopyStallDetector`, at the metadata server, finds a syncing replica of a written file whose server has copied nothing for 10 s while a
source in sync is up. The file takes no new replica on that server until a minute after its last stall, and postpones drains and rebalances as long.

**Cost.** A commit waits 10 s for each bad target of a repair, and once a minute during a stuck drain. A source that needs 10 s to load its index
can cost a needless change of target. For files without writers, see [the later fix](isolated-target-of-closed-files.md).

**Tests.** `IsolatedTargetScenario` and `ManyTargetsScenario` in `tests/simulation/scenarios/delayed_commit_test.cpp`.
