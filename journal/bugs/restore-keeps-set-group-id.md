# A restore kept the set-group-ID bit of a written file

**Found by** an independent tester, a model. Mode 2755, a backup, `chmod 640` and a write gave 2640 after a restore. It was a regression of
[the fix for undone modes](restore-undoes-chmod.md).

**Cause.** `adopt_permissions()` cleared `S_IXGRP` first, and without that bit `clear_set_id_bits()` keeps `S_ISGID`.

**Fix.** The two calls have the opposite order. It has no cost.

**Test.** `test_restore_clears_the_set_group_id_bit_of_a_written_file` in `tests/cluster/test_restore_permission_records.py`.
