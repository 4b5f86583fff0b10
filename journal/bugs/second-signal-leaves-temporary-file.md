# `timeout leasefs put` left its temporary file

**Found by** an independent tester, a model, in some of 30 runs.

**Cause.** A second signal killed the command at once, and `timeout` sends two: to its child, and to its process group.

**Fix.** A signal kills only if it comes more than a second after the first. No cost.

**Test.** `test_second_signal_kills_only_after_a_delay` in `tests/cluster/test_copy_commands.py`.
