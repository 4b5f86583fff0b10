# An interrupted save left `servers.tmp` on a disk

**Found by** the simulator, with seed 897 at b564843: an emptied data server still stored a block.

**Cause.** Neither a failed save nor the start after a crash removed the temporary file. The twin is `key-policies.tmp`.

**Fix.** Both now remove it. There is no cost.

**Test.** `test_restart_removes_temporary_message_files`. No test forces a failed save.
