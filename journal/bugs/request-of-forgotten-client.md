# One unlink was executed twice

Found by an independent tester, a model. A library client with an `operation_timeout` of one hour was cut off for 630 s just after the server had executed its `unlink`. The call then
removed the file that another client had saved under that name, and succeeded.

Outcomes outlive the lease by ten minutes. For a client that it had forgotten, the server answered `kExpired`, which also means "not executed", so the client sent the request under a new lease. A restore, which
drops every client, had the same effect at once.

CONNECT now says that the outcomes are gone. A request that changes a file or name and had already been sent then fails with `ETIMEDOUT`; one that had never left goes out under the new lease.
A new error code from the server could not have told those apart.

Cost: such a call fails, also if its request never arrived. Test: `LateRequestScenario.RequestOfAForgottenClientIsNotExecutedTwice`.
