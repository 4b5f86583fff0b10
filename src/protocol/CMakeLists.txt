leasefs_add_component(protocol leasefs_common protobuf::libprotobuf PkgConfig::sodium)
