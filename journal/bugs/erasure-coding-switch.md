# Erasure coding could be enabled by accident

**Found by** an independent tester, a model. Any value of its test switch enabled it, even `0`, and a restore adopted the scheme of reported shards.

**Cause.** The first tested only the presence of the variable, and the second nothing.

**Fix.** Only `1` enables it. Without it, a restore keeps the shards of an unknown file as diverged replicas.

**Cost.** None.

**Tests.** `test_erasure_coding_is_refused_unless_it_is_enabled` and `test_restore_does_not_enable_erasure_coding`.
