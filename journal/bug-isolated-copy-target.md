# A new replica that could not reach its sources failed commits

**Found by** an independent tester, a model. The target of a drain reached the metadata server and the clients, but not the two mirrors.
`close` gave `ETIMEDOUT`, although both mirrors were up and had the writes.

**Cause.** A commit needs every writable replica. The target answered CONFIRM with `kNotReady` for ever, and nobody reported that.

**Fix.** If the server of a new replica has copied nothing for 10 s, and a replica in sync is up, the committing client reports the target with
LAYOUTERROR. The file leaves it as it leaves an unreachable server. Without a source the client reports nothing, because no other target would do better.

**Cost.** Such a commit takes over 10 s for each bad target, and one client can reject two per minute. A source that needs 10 s to load its index
can cost one needless change of target. A file that nobody commits to still keeps its bad target.

**Tests.** `IsolatedTargetScenario` in `tests/simulation/scenarios/delayed_commit_test.cpp`, for a drain and for a repair.
