# A late copy of a drain request undid the undrain (open)

Found in the simulator by its author, a model, with a duplicated frame. On a real network, a command that is killed or changes its connection leaves such a copy.

Commands hold no lease, so their requests have no outcome. Journaled request ids would stop duplicates, but not the first delivery of a request whose command was killed.
So each transmission carries its cluster time, and the server answers `kRetryLater` if the subject has changed since: the server or key of that name, any quota, any retention time, or for
`accept-loss` any new loss. A command that still waits sends it again.

A command whose reply was lost then still repeated its request with a new time, and so undid a concurrent one. It now keeps its time until it gets `kRetryLater`. The server keeps
the replies to the last 4,096 successful requests, and answers a copy from them. Older commands send no time, or a new one in each transmission.

Those replies were lost in a failover. They are now journaled (`add_command_reply`) and part of snapshots.

Still open, from reading and without a test: the reply has its own record, which is written when the request ends. A request is therefore executed again if its first execution
is still running, as the removal of a server or a revocation can be, or if the term ends between the two records.

Cost: one more round trip after a failover or beside another command, and one more record for each command. Tests: `tests/cluster/test_late_commands.py` and `ResendTest.CommandGetsANewSendTimeOnlyAfterRetryLater`.
