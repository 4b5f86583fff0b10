find_package(tomlplusplus REQUIRED)

leasefs_add_component(cluster leasefs_etcd tomlplusplus::tomlplusplus)
