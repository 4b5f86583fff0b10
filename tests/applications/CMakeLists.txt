add_subdirectory(${PROJECT_SOURCE_DIR}/examples ${PROJECT_BINARY_DIR}/examples)

pkg_check_modules(open_mpi QUIET IMPORTED_TARGET ompi-c)
if(open_mpi_FOUND)
  add_executable(mpi_sync_barrier_sync mpi_sync_barrier_sync.c)
  target_link_libraries(mpi_sync_barrier_sync PRIVATE PkgConfig::open_mpi)
  add_executable(mpi_file_calls mpi_file_calls.c)
  target_link_libraries(mpi_file_calls PRIVATE PkgConfig::open_mpi)
endif()

pkg_check_modules(mpi QUIET IMPORTED_TARGET ompi-c)
if(mpi_FOUND)
  add_library(mpi_fault_injector MODULE mpi_fault_injector.c)
  target_link_libraries(mpi_fault_injector PRIVATE PkgConfig::mpi)
endif()

add_executable(interrupted_writer interrupted_writer.c)
target_compile_options(interrupted_writer PRIVATE -fno-sanitize=all)
target_link_options(interrupted_writer PRIVATE -fno-sanitize=all)
