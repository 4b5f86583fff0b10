leasefs_add_test(fuse leasefs_fuse)
