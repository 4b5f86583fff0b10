find_package(prometheus-cpp CONFIG REQUIRED)
leasefs_add_component(data leasefs_rpc prometheus-cpp::core PkgConfig::uring)
