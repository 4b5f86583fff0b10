leasefs_add_component(rpc leasefs_protocol PkgConfig::sodium)
