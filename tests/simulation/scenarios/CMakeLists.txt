# The scenarios use no real time, so they yield to the tests that run beside them.
leasefs_add_test(scenario leasefs_simulated_cluster SHARD_COUNT 16 LAUNCHER chrt --idle 0)
