# Some arguments meant something else than they said

**Found by.** An independent tester, a model.

**Symptom.** `trash set --retention 3M` kept entries for three minutes, `--inherit=false` turned the trash off, `quota
set --files 010` set 8, and `trash purge --id UNKNOWN` exited with 0.

**Cause.** Units ignore case, and the argument parser accepts values for flags and reads octal numbers.

**Fix.** The first two are refused, every unsigned option is decimal, and an unknown id is an error.

**Cost.** None.

**Test.** `test_misleading_arguments_are_refused` in tests/applications/test_undelete_selection.py, and
`test_leading_zero_does_not_make_a_number_octal` in tests/applications/test_quota_limits.py.
