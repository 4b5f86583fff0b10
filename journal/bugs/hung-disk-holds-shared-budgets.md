# A hung disk stopped all reads and writes of its server, also after its replacement

- **Found by** an independent tester, a model. With one of eight disks hung, 24 of 24 `close` calls timed out. With 48 readers, no READ of the server got a reply.
- **Cause.** A part for the hung disk kept the receive buffer of its whole WRITE, and a READ its permit of the read budget. Both budgets belong to the server.
- **Fix.** At a stall, the disk's abandoned parts stop counting against the receive budget, and its READs return their permits. A READ that gets its permit during a stall is refused.
- **Cost.** That memory, at most one budget for each hung disk, stays allocated until the device answers.
- **Tests.** `SeveralDisksTest.ReadsOfAHungDiskDelayNoReadOfAnother`, `ReceiveBudgetTest`. The simulated network has no receive budget, so no test in the suite covers the call that connects the two.
