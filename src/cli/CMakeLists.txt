find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)

leasefs_add_component(cli leasefs_bench leasefs_cluster leasefs_data leasefs_fuse leasefs_metadata
  leasefs_key_value CLI11::CLI11 nlohmann_json::nlohmann_json prometheus-cpp::pull)

add_executable(leasefs_program main.cpp)
set_target_properties(leasefs_program PROPERTIES OUTPUT_NAME leasefs)
target_compile_definitions(leasefs_program PRIVATE LEASEFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(leasefs_program PRIVATE leasefs_cli)
# Sanitizers bring their own allocator. The libraries use that of the application.
if(NOT LEASEFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(leasefs_program PRIVATE PkgConfig::jemalloc)
endif()
install(TARGETS leasefs_program)
# The program acts as the helper of mount(8) under this name.
file(CREATE_LINK ../bin/leasefs ${CMAKE_CURRENT_BINARY_DIR}/mount.leasefs SYMBOLIC)
install(FILES ${CMAKE_CURRENT_BINARY_DIR}/mount.leasefs DESTINATION sbin)
