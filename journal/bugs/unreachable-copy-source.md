# A restart beside a mirror that its peers could not reach blocked commits

An independent tester, a model, cut one data server off from the other data servers only, and restarted its partner while a file was open. `fsync` timed out and lost its writes.
The log and `status` blamed each healthy server in turn.

## Cause

A restarted mirror must copy from the other one before it is in sync again. A stalled copy always counted against its target, and each new target had the same source.

## Fix

If targets in two failure domains stall within a minute with the same only source, the source is at fault. `status` names it, and for a minute its peers are told that it is down.
The existing rules for a source that is down then apply: the restarted mirror completes without it, and it stays as an unmerged source of uncommitted batches.

One stall is no evidence: an isolated target would become the only replica in sync. Marking the source as really down was rejected, because two isolated targets would then take a healthy server from its clients.

Still open: the commit waits for two stall timeouts, over 20 s, and `status` knows nothing of the fault until copies stall. Data servers would have to probe each other for that.

Test: `test_restart_beside_an_isolated_mirror_loses_no_write`.
