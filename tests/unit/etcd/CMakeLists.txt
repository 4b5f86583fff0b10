leasefs_add_test(etcd leasefs_cluster SHARD_COUNT 4)
# The tests start the program. add_dependencies would delay their compilation until it is linked.
set_target_properties(etcd_test PROPERTIES LINK_DEPENDS $<TARGET_FILE:leasefs_program>)
# On a disk, the syncs of concurrent tests would delay those of etcd.
get_directory_property(shards TESTS)
set_property(TEST ${shards} APPEND PROPERTY ENVIRONMENT TMPDIR=/dev/shm)
