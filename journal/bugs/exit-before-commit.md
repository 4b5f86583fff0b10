# A process exited with 0 before its commit

The manual described it as a limit, and an independent tester, a model, showed it. With the data servers paused for 50 s, a process exited with 0 after 40 s, and the next step read an empty file on another machine.

The kernel discards the signals of an exiting process, so the mount [ended its closes after 40 s](../fuse-signals.md#a-process-that-is-already-exiting), before Slurm would drain the node. Now only a status
other than 0 does that. A successful exit waits until its writes are committed, or lost and marked. The first close commits all files of the process at once, or their timeouts would add up.

Cost: during an outage such a process cannot be killed for `operation_timeout`, or twice that without a metadata server, and Slurm may drain its node. After that it exits with 0 and the mark follows, since
`exit` ignores the result of `close`.

A commit checks its timeout only between attempts, which take 5 s on a silent data server, so the exit can be later. With `operation_timeout` at 10 s
and all servers paused, two runs took 25.5 s and 30.1 s.

Tests: `test_successful_exit_waits_until_its_lost_writes_are_marked` and `test_successful_exit_without_a_metadata_server_ends_after_two_timeouts`.
