# A recall waited for other files, and stopped other jobs

**Found by** an independent tester, a model. A recall took 31 s in a checkpoint, another job's `fsync` 20 s, and an appender was revoked while another file filled its buffer.

**Cause.** A recall made the WRITEs of all the client's files urgent, and urgent ones bypassed the jobs' shares. An append cannot be split, and waited for buffer space.

**Fix.** Urgency covers one layout, within its job. A recalled append may exceed the buffer by eight batches.

**Tests.** `RecallExpeditesNoReservationOfAnotherLayout`, `UrgentReservationsDoNotOvertakeAnotherJob` and `RecalledAppendDoesNotWaitForAnotherFile`.

**Still open**, by reading. A recalled batch can wait for one of the 4,096 replication permits while another file holds them.
