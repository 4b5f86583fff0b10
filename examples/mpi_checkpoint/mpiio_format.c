// Plain MPI-IO: the number of steps as an int, followed by the fields.
#include "checkpoint.h"

static struct {
  MPI_File file;
  MPI_Datatype tile_type;
  Tile tile;
  bool is_collective;
} state;

static void check_result(int result, const char* operation) {
  if (result == MPI_SUCCESS) return;
  char message[MPI_MAX_ERROR_STRING];
  int length = 0;
  MPI_Error_string(result, message, &length);
  abort_job(operation, message);
}
#define CHECK(call) check_result(call, #call)

static void open_with_mode(const char* path, const Tile* tile, bool is_collective, int mode) {
  state.tile = *tile;
  state.is_collective = is_collective;
  CHECK(MPI_Type_create_subarray(kAxisCount, tile->grid_size, tile->size, tile->start, MPI_ORDER_C,
                                 MPI_DOUBLE, &state.tile_type));
  CHECK(MPI_Type_commit(&state.tile_type));
  CHECK(MPI_File_open(MPI_COMM_WORLD, path, mode, MPI_INFO_NULL, &state.file));
}

static MPI_Offset get_step_offset(int step) {
  const MPI_Offset step_size = (MPI_Offset)sizeof(double) * count_cells(state.tile.grid_size);
  return (MPI_Offset)sizeof(int) + step * step_size;
}

static void select_step(int step) {
  CHECK(MPI_File_set_view(state.file, get_step_offset(step), MPI_DOUBLE, state.tile_type, "native",
                          MPI_INFO_NULL));
}

static void create_file(const char* path, const Tile* tile, bool is_collective, int step_count) {
  open_with_mode(path, tile, is_collective, MPI_MODE_CREATE | MPI_MODE_WRONLY);
  CHECK(MPI_File_set_size(state.file, 0));
  // Linux runs the writes of one machine that extend a file one at a time.
  CHECK(MPI_File_set_size(state.file, get_step_offset(step_count)));
  CHECK(MPI_Barrier(MPI_COMM_WORLD));
}

static int open_file(const char* path, const Tile* tile, bool is_collective) {
  open_with_mode(path, tile, is_collective, MPI_MODE_RDONLY);
  int step_count = 0;
  CHECK(MPI_File_read_at(state.file, 0, &step_count, 1, MPI_INT, MPI_STATUS_IGNORE));
  return step_count;
}

static void write_step(int step, const double* values) {
  select_step(step);
  CHECK((state.is_collective ? MPI_File_write_all : MPI_File_write)(
      state.file, values, count_cells(state.tile.size), MPI_DOUBLE, MPI_STATUS_IGNORE));
  CHECK(MPI_File_set_view(state.file, 0, MPI_BYTE, MPI_BYTE, "native", MPI_INFO_NULL));
  const int step_count = step + 1;
  if (get_rank() == 0) {
    CHECK(MPI_File_write_at(state.file, 0, &step_count, 1, MPI_INT, MPI_STATUS_IGNORE));
  }
  // Open MPI's MPI_File_close ignores a failed commit; MPI_File_sync reports it.
  CHECK(MPI_File_sync(state.file));
}

static void read_step(int step, double* values) {
  select_step(step);
  CHECK((state.is_collective ? MPI_File_read_all : MPI_File_read)(
      state.file, values, count_cells(state.tile.size), MPI_DOUBLE, MPI_STATUS_IGNORE));
}

static void close_file(void) {
  CHECK(MPI_File_close(&state.file));
  CHECK(MPI_Type_free(&state.tile_type));
}

const Format kMpiIoFormat = {"mpiio", create_file, open_file, write_step, read_step, close_file};
