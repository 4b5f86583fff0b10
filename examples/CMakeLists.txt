add_executable(library_checkpoint library_checkpoint.c)
target_link_libraries(library_checkpoint PRIVATE leasefs_api)

# The MPI example is built if Open MPI, PnetCDF and parallel HDF5 are installed.
pkg_check_modules(mpi_libraries QUIET IMPORTED_TARGET ompi-c pnetcdf hdf5-openmpi)
if(mpi_libraries_FOUND)
  file(GLOB mpi_sources CONFIGURE_DEPENDS mpi_checkpoint/*.c)
  add_executable(mpi_checkpoint ${mpi_sources})
  target_link_libraries(mpi_checkpoint PRIVATE PkgConfig::mpi_libraries)
endif()
