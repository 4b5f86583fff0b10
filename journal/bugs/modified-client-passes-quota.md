# A modified client passes a byte quota (superseded)

See [quota-audit.md](../quota-audit.md).

**Found by** a review of the manual, by a model. A client that speaks the protocol itself commits 64 KiB under a limit of 4 KiB. So does a client of 0.1.0.

**Cause.** The metadata server knows no extents. It grants bytes, and the client both keeps to the grant and reports what it has used.

| Considered | Verdict |
| --- | --- |
| Refuse a commit that reports more than its grant | A modified client reports less. An honest one of 0.1.0 would lose writes that had returned. |
| Charge the size of the file | It charges holes, which the manual says are free, and still misses uncommitted bytes. |
| A byte budget in each ticket, which the data servers count down | The real fix. It needs a budget per stripe, its redistribution among up to 200 servers, and its recovery after their restart. Not built: it is a new feature. |

**Test.** `test_modified_client_cannot_pass_a_byte_limit` in `tests/cluster/test_trusted_clients.py`, an expected failure.
