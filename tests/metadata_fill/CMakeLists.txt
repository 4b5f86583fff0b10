find_package(CLI11 REQUIRED)

add_executable(leasefs_fill_metadata main.cpp)
target_link_libraries(leasefs_fill_metadata PRIVATE leasefs_key_value CLI11::CLI11)
if(NOT LEASEFS_SANITIZERS)
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(leasefs_fill_metadata PRIVATE PkgConfig::jemalloc)
endif()
