# One deep or private directory ended `fsck` and `du`

**Found by.** An independent tester, a model.

**Symptom.** A path above 4,095 bytes, or a directory with mode 0700 for an operator who is not root, gave an error and
no report.

**Cause.** The walk used full paths and the caller's user id, and any error ended it.

**Fix.** The walk goes by directory id, without recursion. With an operator key, `fsck` acts as user 0. If that key is
squashed, a directory that cannot be listed is a problem in the report. `du` keeps the caller's rights, prints what it could sum, and fails; the first fix had missed that.

**Cost.** None.

**Test.** `test_tree_beyond_the_path_limit` in tests/cluster/test_command_paths.py, and the last two
in tests/cluster/test_fsck_coverage.py.
