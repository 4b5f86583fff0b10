# `undelete --to` answered "use --to"

**Found by** an independent tester, a model. The target's parent was in the trash, below a directory that had been created again with a wider mode. The bug was in no release.

**Cause.** The command restored that parent as if no target had been chosen, so the server compared the directories above it.

**Fix.** The choice covers every directory on the target's path. The parent's other entries stay protected: an `undelete` without `--to` compares all their ancestors. It costs nothing.

**Test.** `tests/applications/test_undelete_targets.py`.
