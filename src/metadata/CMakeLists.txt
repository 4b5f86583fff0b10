find_package(prometheus-cpp CONFIG REQUIRED)
leasefs_add_component(metadata leasefs_journal leasefs_protocol leasefs_rpc prometheus-cpp::core
                      absl::btree absl::flat_hash_map absl::flat_hash_set absl::node_hash_map
                      absl::strings)
