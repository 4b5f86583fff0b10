# An append after a reopen gave `EINTR`

**Found by** an independent tester, a model. Two machines logged with `fopen`, `fputs` and `fclose` beside a `tail -f`, and stdio dropped 1 line in 125.

**Cause.** The mount identified a call by its thread and its handle's address. The first append of a new handle at that address counted as the rest of an earlier call.

**Fix.** Each handle has a number that is never reused.

**Cost.** None.

**Test.** `test_append_of_a_new_descriptor_continues_no_earlier_call`.
