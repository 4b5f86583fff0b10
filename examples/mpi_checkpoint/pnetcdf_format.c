// PnetCDF: the record variable temperature(time, z, y, x).
#include <pnetcdf.h>

#include "checkpoint.h"

static struct {
  int file;
  int variable;
  MPI_Offset start[1 + kAxisCount];
  MPI_Offset size[1 + kAxisCount];
  bool is_collective;
} state;

static void check_result(int result, const char* operation) {
  if (result != NC_NOERR) abort_job(operation, ncmpi_strerror(result));
}
#define CHECK(call) check_result(call, #call)

static void begin_data_access(const Tile* tile, bool is_collective) {
  state.size[0] = 1;
  for (int axis = 0; axis < kAxisCount; ++axis) {
    state.start[1 + axis] = tile->start[axis];
    state.size[1 + axis] = tile->size[axis];
  }
  state.is_collective = is_collective;
  if (!is_collective) CHECK(ncmpi_begin_indep_data(state.file));
}

static void create_file(const char* path, const Tile* tile, bool is_collective, int step_count) {
  (void)step_count;  // The library sets the size of the file.
  CHECK(ncmpi_create(MPI_COMM_WORLD, path, NC_CLOBBER | NC_64BIT_DATA, MPI_INFO_NULL, &state.file));
  const char* names[kAxisCount] = {"z", "y", "x"};
  int dimensions[1 + kAxisCount];
  CHECK(ncmpi_def_dim(state.file, "time", NC_UNLIMITED, &dimensions[0]));
  for (int axis = 0; axis < kAxisCount; ++axis) {
    CHECK(ncmpi_def_dim(state.file, names[axis], tile->grid_size[axis], &dimensions[1 + axis]));
  }
  CHECK(ncmpi_def_var(state.file, "temperature", NC_DOUBLE, 1 + kAxisCount, dimensions,
                      &state.variable));
  CHECK(ncmpi_enddef(state.file));
  begin_data_access(tile, is_collective);
}

static int open_file(const char* path, const Tile* tile, bool is_collective) {
  CHECK(ncmpi_open(MPI_COMM_WORLD, path, NC_NOWRITE, MPI_INFO_NULL, &state.file));
  CHECK(ncmpi_inq_varid(state.file, "temperature", &state.variable));
  int time_dimension = 0;
  MPI_Offset step_count = 0;
  CHECK(ncmpi_inq_unlimdim(state.file, &time_dimension));
  CHECK(ncmpi_inq_dimlen(state.file, time_dimension, &step_count));
  begin_data_access(tile, is_collective);
  return (int)step_count;
}

static void write_step(int step, const double* values) {
  state.start[0] = step;
  CHECK((state.is_collective ? ncmpi_put_vara_double_all : ncmpi_put_vara_double)(
      state.file, state.variable, state.start, state.size, values));
  CHECK(ncmpi_sync(state.file));
}

static void read_step(int step, double* values) {
  state.start[0] = step;
  CHECK((state.is_collective ? ncmpi_get_vara_double_all : ncmpi_get_vara_double)(
      state.file, state.variable, state.start, state.size, values));
}

static void close_file(void) {
  CHECK(ncmpi_close(state.file));
}

const Format kPnetcdfFormat = {"pnetcdf",  create_file, open_file,
                               write_step, read_step,   close_file};
