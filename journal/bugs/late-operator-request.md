# A late copy of a drain request undid the undrain

Found in the simulator by its author, a model, with a duplicated frame. On a real network, a command that is killed or changes its connection leaves such a copy.

Commands hold no lease, so their requests have no outcome. Journaled request ids would stop duplicates, but not the first delivery of a request whose command was killed.
So each transmission carries its cluster time, and the server answers `kRetryLater` if the subject has changed since: the server or key of that name, any quota, any retention time, or for
`accept-loss` any new loss. A command that still waits sends it again.

A command whose reply was lost then still repeated its request with a new time, and so undid a concurrent one. It now keeps its time until it gets `kRetryLater`. The server keeps
the replies to the last 4,096 successful requests, and answers a copy from them. Older commands send no time, or a new one in each transmission.

Those replies were lost in a failover. They are now journaled (`add_command_reply`) and part of snapshots.

The reply has its own record, which is written when the request ends. So a request ran again if it was repeated while its first execution waited, or after a failover in that time.
A model found this by reading, and reproduced it on a cluster: the copy revoked a key that had been restored, reset a newer quota, and removed a server that had joined again.

The record of the change now contains a placeholder for the reply. A copy that finds it skips the change and only waits. The other commands write both records in one step; if a full journal
entry separates them and the term ends, the copy fails with a timeout. That case has no test. The placeholder is a byte that encodes no message, so the format stays as it is: an older
server finds no reply, and behaves as before. The lookup now also precedes the overload check, whose `kRetryLater` gave the copy a new time.

Cost: one more round trip after a failover or beside another command, and one more record for each command. Tests: `tests/cluster/test_late_commands.py`, `tests/cluster/test_unanswered_commands.py` and `ResendTest.CommandGetsANewSendTimeOnlyAfterRetryLater`.
