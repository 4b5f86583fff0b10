leasefs_add_component(simulation leasefs_rpc absl::cleanup)
target_include_directories(leasefs_simulation PUBLIC ${PROJECT_SOURCE_DIR}/tests)
add_subdirectory(${PROJECT_SOURCE_DIR}/spec spec)
add_subdirectory(checkers)
