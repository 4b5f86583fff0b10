// Parallel HDF5: the extendible dataset temperature[time][z][y][x], with one chunk per step.
#include <hdf5.h>

#include "checkpoint.h"

static struct {
  hid_t file;
  hid_t dataset;
  hid_t transfer_properties;
  hsize_t extent[1 + kAxisCount];
  hsize_t start[1 + kAxisCount];
  hsize_t size[1 + kAxisCount];
} state;

static hid_t check_result(hid_t result, const char* operation) {
  if (result < 0) abort_job(operation, "see the HDF5 error stack above");
  return result;
}
#define CHECK(call) check_result(call, #call)

static void open_container(const char* path, const Tile* tile, bool is_collective, bool is_new) {
  state.extent[0] = state.size[0] = 1;
  for (int axis = 0; axis < kAxisCount; ++axis) {
    state.extent[1 + axis] = tile->grid_size[axis];
    state.start[1 + axis] = tile->start[axis];
    state.size[1 + axis] = tile->size[axis];
  }
  state.transfer_properties = CHECK(H5Pcreate(H5P_DATASET_XFER));
  CHECK(H5Pset_dxpl_mpio(state.transfer_properties,
                         is_collective ? H5FD_MPIO_COLLECTIVE : H5FD_MPIO_INDEPENDENT));
  const hid_t properties = CHECK(H5Pcreate(H5P_FILE_ACCESS));
  CHECK(H5Pset_fapl_mpio(properties, MPI_COMM_WORLD, MPI_INFO_NULL));
  state.file = CHECK(is_new ? H5Fcreate(path, H5F_ACC_TRUNC, H5P_DEFAULT, properties)
                            : H5Fopen(path, H5F_ACC_RDONLY, properties));
  CHECK(H5Pclose(properties));
}

static void create_file(const char* path, const Tile* tile, bool is_collective, int step_count) {
  (void)step_count;  // The library sets the size of the file.
  open_container(path, tile, is_collective, /*is_new=*/true);
  const hsize_t max_extent[] = {H5S_UNLIMITED, state.extent[1], state.extent[2], state.extent[3]};
  const hid_t space = CHECK(H5Screate_simple(1 + kAxisCount, state.extent, max_extent));
  const hid_t properties = CHECK(H5Pcreate(H5P_DATASET_CREATE));
  CHECK(H5Pset_chunk(properties, 1 + kAxisCount, state.extent));
  // One rank writes the fill values and others overwrite them, ordered only by a barrier.
  CHECK(H5Pset_fill_time(properties, H5D_FILL_TIME_ALLOC));
  state.dataset = CHECK(H5Dcreate2(state.file, "temperature", H5T_NATIVE_DOUBLE, space, H5P_DEFAULT,
                                   properties, H5P_DEFAULT));
  CHECK(H5Pclose(properties));
  CHECK(H5Sclose(space));
}

static int open_file(const char* path, const Tile* tile, bool is_collective) {
  open_container(path, tile, is_collective, /*is_new=*/false);
  state.dataset = CHECK(H5Dopen2(state.file, "temperature", H5P_DEFAULT));
  const hid_t space = CHECK(H5Dget_space(state.dataset));
  if (H5Sget_simple_extent_ndims(space) != 1 + kAxisCount) abort_job(path, "expected 4 dimensions");
  CHECK(H5Sget_simple_extent_dims(space, state.extent, NULL));
  CHECK(H5Sclose(space));
  return (int)state.extent[0];
}

// Writes `source` if it is not null, and otherwise reads into `destination`.
static void transfer_step(int step, const double* source, double* destination) {
  state.start[0] = step;
  const hid_t memory_space = CHECK(H5Screate_simple(1 + kAxisCount, state.size, NULL));
  const hid_t file_space = CHECK(H5Dget_space(state.dataset));
  CHECK(H5Sselect_hyperslab(file_space, H5S_SELECT_SET, state.start, NULL, state.size, NULL));
  CHECK(source != NULL ? H5Dwrite(state.dataset, H5T_NATIVE_DOUBLE, memory_space, file_space,
                                  state.transfer_properties, source)
                       : H5Dread(state.dataset, H5T_NATIVE_DOUBLE, memory_space, file_space,
                                 state.transfer_properties, destination));
  CHECK(H5Sclose(file_space));
  CHECK(H5Sclose(memory_space));
}

static void write_step(int step, const double* values) {
  state.extent[0] = step + 1;
  CHECK(H5Dset_extent(state.dataset, state.extent));
  transfer_step(step, values, NULL);
  CHECK(H5Fflush(state.file, H5F_SCOPE_GLOBAL));
}

static void read_step(int step, double* values) {
  transfer_step(step, NULL, values);
}

static void close_file(void) {
  CHECK(H5Pclose(state.transfer_properties));
  CHECK(H5Dclose(state.dataset));
  CHECK(H5Fclose(state.file));
}

const Format kHdf5Format = {"hdf5", create_file, open_file, write_step, read_step, close_file};
