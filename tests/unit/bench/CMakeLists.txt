leasefs_add_test(bench leasefs_bench)
