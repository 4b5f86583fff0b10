# `leasefs rm '[old]'` removed `old`

**Found by** an independent tester, a model. `leasefs run` also split `[64,128]` and dropped `[]`.

**Cause.** CLI11 reads brackets as a list. Its source showed more: `++` ends a subcommand, so does `--` after the first path, `--name=` takes the next
argument as its value, and an empty or negative text passes for an unsigned number.

**Fix.** One function gives every value a prefix before the parser sees it, and each option removes that prefix. Numbers must be decimal digits.

**Cost.** Hexadecimal numbers are refused.

**Tests.** `test_names_reach_a_command_as_typed`, `test_run_passes_its_arguments_as_typed` and `test_empty_value_does_not_take_the_next_argument`.
