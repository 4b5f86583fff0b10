leasefs_add_test(rpc leasefs_rpc)
