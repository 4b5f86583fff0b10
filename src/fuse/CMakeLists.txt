pkg_check_modules(fuse3 REQUIRED IMPORTED_TARGET fuse3)
leasefs_add_component(fuse leasefs_client PkgConfig::fuse3)
target_compile_definitions(leasefs_fuse PUBLIC FUSE_USE_VERSION=312)
