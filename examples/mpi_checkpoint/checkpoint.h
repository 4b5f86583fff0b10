// A checkpoint holds one 3D field of doubles for each time step. Each rank owns one tile of it.
#pragma once

#include <mpi.h>
#include <stdbool.h>

enum { kAxisCount = 3 };

// Axes are in the order z, y, x; x varies fastest.
typedef struct {
  int grid_size[kAxisCount];
  int start[kAxisCount];
  int size[kAxisCount];
} Tile;

// One I/O library, with one open checkpoint at a time. All functions are collective, and abort the
// job on an error. `is_collective` selects collective or independent data access.
typedef struct {
  const char* name;
  void (*create_file)(const char* path, const Tile* tile, bool is_collective, int step_count);
  // Returns the number of steps in the file.
  int (*open_file)(const char* path, const Tile* tile, bool is_collective);
  // The step is durable when this function returns.
  void (*write_step)(int step, const double* values);
  void (*read_step)(int step, double* values);
  void (*close_file)(void);
} Format;

extern const Format kMpiIoFormat, kPnetcdfFormat, kHdf5Format;

_Noreturn void abort_job(const char* operation, const char* cause);
int get_rank(void);

static inline int count_cells(const int size[kAxisCount]) {
  return size[0] * size[1] * size[2];
}
