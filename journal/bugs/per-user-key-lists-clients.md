# A per-user key listed other users' clients and jobs

**Found by** a review of the manual, by a model. `status --clients` and `top --by` gave an untrusted user the host name and process of
every client, and the job ids, user ids and load of everyone else.

**Cause.** Both calls accepted any peer, and looked at no caller.

**Fix.** Such a key gets only the rows of its own user, and an error for the two lists of machines. A row of a machine sums the calls
of all its users, so it cannot be filtered.

**Cost.** Scripts that read those lists need `client.key` or `operator.key`.

**Left.** The key still lists the data servers, whose addresses a client needs. It can use up space and bandwidth, and report
two servers as unreachable, which moves its own files. Limits on that would be a new feature.

**Tests.** The first two in `tests/cluster/test_trusted_clients.py`.
