leasefs_add_test(etcd leasefs_cluster)
target_compile_definitions(etcd_test PRIVATE LEASEFS_PROGRAM="$<TARGET_FILE:leasefs_program>")
add_dependencies(etcd_test leasefs_program)
