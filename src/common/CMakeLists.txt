leasefs_add_component(common spdlog::spdlog absl::flat_hash_map absl::btree absl::any_invocable
  absl::inlined_vector absl::strings absl::time PkgConfig::isal Threads::Threads)
set_source_files_properties(version.cpp PROPERTIES
  COMPILE_DEFINITIONS LEASEFS_RELEASE="${PROJECT_VERSION}")
