# A recall behind a migration revoked a healthy writer

**Found by** an independent tester, a model. The write waited 10 s, and the file kept `may_be_incomplete`.

**Cause.** The holder returns a superseded layout only after its new OPEN, which was queued behind the recall of that layout.

**Fix.** The migration has fenced such a layout, so it is not recalled.

**Tests.** `RecallBehindAMigrationRevokesNothing`.
