find_package(OpenSSL REQUIRED)
pkg_check_modules(grpc REQUIRED IMPORTED_TARGET grpc++)

leasefs_add_component(etcd leasefs_journal leasefs_rpc leasefs_system PkgConfig::grpc OpenSSL::SSL
  absl::synchronization)
