pkg_check_modules(zstd REQUIRED IMPORTED_TARGET GLOBAL libzstd)
leasefs_add_component(protocol leasefs_common protobuf::libprotobuf PkgConfig::sodium
                      PkgConfig::zstd)
