# A running program mixed two builds, or died of `chmod`

**Found by** an independent tester, a model. After an eviction, `cp -p` of a build with the same modification time gave the program pages of both. Without any fault, `touch` and `chmod` gave it `SIGBUS`.

**Cause.** The mount took a new change count with a new modification time for a write. `utimensat` sets that time, and a restriction raises the count.

**Fix.** A file has a `content_change_count`, which only commits and truncates set. It takes the value of the change count, so a restore reuses none.
Failing every program whose lease has ended needs no field, but kills those whose file nobody wrote.

**Cost.** One stored number for each file. A program is not told of a write that a restore recovers from after its backup.

**Tests.** `test_program_that_lost_its_lease_detects_a_write_with_the_old_time`, `test_program_survives_touch_and_chmod`.

Expected to fail, for what is still open: `test_program_detects_a_write_that_a_restore_recovers`.
