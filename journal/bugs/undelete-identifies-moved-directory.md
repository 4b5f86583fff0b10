# `undelete --to` made a moved directory count as the former one

**Found by** an independent tester, a model. After `undelete /public/run --to /run`, the entry `/run/file` that 8280f62 had made in a 0700
directory returned readable for all users.

**Cause.** A restored directory counted as not moved if it kept its last path component.

**Fix.** The top directory of `--to` counts as moved unless its whole path is the same.

**Cost.** Other old entries below it return with restricted modes.

**Limit.** The server recognizes `--to` by `chosen_prefix_length`, so the fix does not cover a command that lacks this field.

**Test.** `test_directory_that_is_undeleted_to_the_path_exposes_no_entry` in `tests/applications/test_trash_restricted_modes.py`.
