leasefs_add_component(common spdlog::spdlog absl::flat_hash_map absl::btree absl::any_invocable
  absl::inlined_vector absl::strings absl::time PkgConfig::isal Threads::Threads)
