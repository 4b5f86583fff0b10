# A late copy of a drain request undid the undrain

Found in the simulator by its author, a model, with a duplicated frame. On a real network, a command that is killed or changes its connection leaves such a copy.

Commands hold no lease, so their requests have no outcome. Journaled request ids would stop duplicates, but not the first delivery of a request whose command was killed.
So each transmission carries its cluster time, and the server answers `kRetryLater` if the subject has changed since: the server or key of that name, any quota, any retention time, or for
`accept-loss` any new loss. A command that still waits sends it again.

It is not exactly once: a command whose reply is lost repeats its request while it waits, and so wins over a concurrent one. Older commands send no time.

Cost: one more round trip after a failover or beside another command. Test: `test_copy_of_a_drain_request_does_not_undo_the_undrain`.
