find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
find_package(prometheus-cpp REQUIRED)

leasefs_add_component(cli leasefs_cluster CLI11::CLI11 nlohmann_json::nlohmann_json
  prometheus-cpp::pull)

add_executable(leasefs_program main.cpp)
set_target_properties(leasefs_program PROPERTIES OUTPUT_NAME leasefs)
target_compile_definitions(leasefs_program PRIVATE LEASEFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(leasefs_program PRIVATE leasefs_cli)
target_link_libraries(leasefs_cli PUBLIC leasefs_fuse)
target_link_libraries(leasefs_cli PUBLIC leasefs_data)
install(TARGETS leasefs_program)
target_link_libraries(leasefs_cli PUBLIC leasefs_bench)
target_link_libraries(leasefs_cli PUBLIC leasefs_metadata)
