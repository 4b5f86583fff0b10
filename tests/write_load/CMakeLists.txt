find_package(CLI11 REQUIRED)

add_executable(leasefs_write_load main.cpp)
target_link_libraries(leasefs_write_load PRIVATE leasefs_bench CLI11::CLI11)
