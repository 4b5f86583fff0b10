leasefs_add_component(journal leasefs_common protobuf::libprotobuf)
