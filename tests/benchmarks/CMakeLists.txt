find_package(CLI11 REQUIRED)

leasefs_add_component(benchmarks leasefs_metadata leasefs_cluster)
target_include_directories(leasefs_benchmarks PUBLIC ${PROJECT_SOURCE_DIR}/tests)

add_executable(commit_benchmark main.cpp)
target_link_libraries(commit_benchmark PRIVATE leasefs_benchmarks CLI11::CLI11)
# The allocator of the leasefs program.
if(NOT LEASEFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(commit_benchmark PRIVATE PkgConfig::jemalloc)
endif()
add_test(NAME commit_benchmark COMMAND commit_benchmark --mounts 20 --servers 10 --stripes 20)
