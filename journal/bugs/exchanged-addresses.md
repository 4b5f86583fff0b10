# A data server acknowledged the batches of the previous owner of its address

**Found by** an independent tester, a model. The data servers restarted with intact disks and each other's addresses while a client wrote.
`close` gave `EIO` in 6 of 10 rounds.

**Cause.** A WRITE named no server, so any accepted it. With an old server map, the client took the reply for the mirror's and freed the batch.

**Fix.** WRITE, CONFIRM and READ carry `server_name`, and another server refuses them with `kDisconnected`. The client treats that as any
transport failure, and fetches the server map. It also closes the connection, so that a host name is resolved again.

**Cost.** A new protocol field: the name and two bytes in each request.

**Remains.** The check needs both sides: clients of 8280f62 send no name, and its servers ignore it. The inspection requests of the operator's
commands name no server; they change nothing, and use a server map from the same command.

**Requests without a name.** RESERVE, PING, READCLOCKS and ticket renewals name no server either. They store and acknowledge no data, but the wrong server's
reply reset the link's failure time, so the client might never report its server as unreachable. After a refusal, only a reply to a request with the name, or a new address,
now resets that time. Test: `ResendTest.RepliesOfAnotherServerDoNotHideAnUnreachableOne`.

**Tests.** `test_writes_survive_an_exchange_of_addresses`; `RefusesRequestsThatNameAnotherServer` in `tests/unit/data/data_server_test.cpp`.
