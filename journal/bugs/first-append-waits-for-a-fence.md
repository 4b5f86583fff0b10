# The first append waited for a lease after a refused grant

- **Found by** an independent tester, a model. Both mirrors of an unused stripe stopped less than 0.3 s before an empty file was opened with `O_APPEND`.
  An append to a healthy stripe took 10 s, or failed with a shorter `operation_timeout`.
- **Cause.** OPEN grants only `IOMODE_READ` [while a stripe is pending](empty-file-keeps-down-mirrors.md). The client was therefore not the only writer, and requested
  `IOMODE_EXCLUSIVE`. That needs a fence of the previous writer's ticket, which the stopped servers could not acknowledge.
- **Fix.** An append's LAYOUTGET sets `accepts_only_writer`. If the file has no writer and no unfenced exclusive range, it gets what OPEN would grant: `IOMODE_WRITE`
  with the only-writer status.
- **Rejected.** A wait in OPEN would delay programs that write nothing. Always requesting `IOMODE_WRITE` first would add a round trip to each handover between appenders.
- **Cost.** One protocol field. If a competing request prevents the only-writer status, the append takes a second LAYOUTGET.
- **Limit.** Clients of earlier releases do not set the field, and still wait.
- **Test.** `tests/cluster/test_first_append.py`.
