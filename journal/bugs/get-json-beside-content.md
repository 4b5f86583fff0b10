# `get --json FILE /dev/stdout` appended JSON to the content

**Found by** an independent tester, a model.

**Cause.** Only the spelling `-` was refused with `--json`.

**Fix.** The command compares the destination's inode with that of its standard output. No cost.

**Test.** `test_get_refuses_json_beside_the_content` in `tests/cluster/test_copy_commands.py`.
