# The late request of a keyless command undid later work

An independent tester, a model, found it. A keyless `accept-loss` was killed during a short outage of its mount, or lost its reply. The request then cleared the mark of the next job's crash, and half a checkpoint replaced the good one.

Those commands are extended attributes, whose handlers skipped the caller's deadline and journaled no outcome. They now pass `run_command_once`, and a later loss or retention counts as a change.

Tests: `KeylessAcceptanceScenario`.
