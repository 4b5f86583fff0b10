# A restart of all targets of a stalled merge blocks commits (open)

- **Found by** an independent tester, a model. The source has a closed port, and both targets restart within 5 s. `close` gives `ETIMEDOUT`.
- **Cause,** from reading. `update_targets` drops a target with a new incarnation, so there is no [rollback](bug-merge-from-unreachable-mirror.md).
- **Fix.** None has been tried.
- **Test.** `test_restart_during_a_stalled_merge_blocks_no_commit`, expected to fail.
