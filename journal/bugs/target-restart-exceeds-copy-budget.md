# Each restart of a copy's target added another budget of copies

**Found by** an independent tester, a model. A drain to one target ran 12 copies, and 24, 36 and 48 after one, two and three restarts of that
target. Before commit 0d15107 it stayed at 12. No data was affected, and the drain finished.

**Cause.** Since that commit a copy costs 0 while its target is down. `Repair::update_copying_files` removes a file from `copying_files_` at a cost
of 0, and `plan_background_file` adds it again only if a plan raises its cost.

**Fix.** The file stays in `copying_files_` while it has a syncing replica, for at most `kCopyAccountingTimeout`.

**Test.** `test_restart_of_a_target_adds_no_copies` in `tests/cluster/test_copy_budget.py`.
