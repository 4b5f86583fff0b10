# The update of a committed header counted as a rewrite

- **Found by** an independent tester, a model. A header was committed, the body after it was lost in a crash, and an update of the header let the file replace another.
- **Cause.** Appends and sequential writes sent no notice, so the update covered all that the metadata server knew of.
- **Fix.** The first write of a transaction that ends beyond the committed size sends a notice, also if it is an append or sequential. Only a run that starts at offset 0
  in the same transaction is exempt, so a file that is written in one transaction costs nothing. A handle stops this after 8 notices in one epoch; it always announces its first run, as before.
- **Cost.** Each such write waits for one LAYOUTGET and the journal, or for a tenth of a lease in a metadata outage. `echo x >> log` has one more request. It was not timed.
  A write under a stamp lease must not wait, and sends no such notice. Sending it without waiting still delayed the next write, in
  `LeasedWriteOutranksAnOnlyWriterBetweenARecallAndTheNextGrant`.
- **Remaining.** See [bug-unannounced-growth.md](unannounced-growth.md).
- **Tests.** `test_header_update_does_not_replace_a_lost_append`, `test_header_update_does_not_replace_a_lost_sequential_write`, `test_rewrite_must_exceed_a_header_of_several_commits`.
