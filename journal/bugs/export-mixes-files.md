# `lost-found export` wrote two files over each other

**Found by** an independent tester, a model. `export diverged-*.log` exited with 0.

**Cause.** The logs were grouped by file and stripe, and every group was written.

**Fix.** A second file id is refused.

**Cost.** None.

**Tests.** `test_export_refuses_replicas_of_different_files`.
