find_package(CLI11 REQUIRED)

leasefs_add_component(cli leasefs_common CLI11::CLI11)

add_executable(leasefs_program main.cpp)
set_target_properties(leasefs_program PROPERTIES OUTPUT_NAME leasefs)
target_compile_definitions(leasefs_program PRIVATE LEASEFS_VERSION="${PROJECT_VERSION}")
target_link_libraries(leasefs_program PRIVATE leasefs_cli)
