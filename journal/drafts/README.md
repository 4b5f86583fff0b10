# Drafts of fixes

Only the first patch has been compiled.

| Patch | Open bug | Missing |
| --- | --- | --- |
| `restore-open-writers.patch` | `test_writer_from_after_the_backup_leaves_an_unreported_loss` | It compiles, but breaks two tests in `test_restore.py`. It also lacks the revocation of view leases at the open, and files without any commit |
| `describe-loss.patch` | `test_another_client_may_repeat_the_writes_of_an_evicted_one` | Its fields in `state.proto`, two imports, and documents |
