// A model with a 3D domain decomposition that writes a checkpoint, and restarts from it on any
// number of ranks. It knows nothing about leasefs. See docs/mpi.md.
#include <errno.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "checkpoint.h"

static const char kUsage[] =
    "mpi_checkpoint write|restart mpiio|pnetcdf|hdf5 collective|independent NZ NY NX STEPS PATH";

typedef struct {
  bool is_restart;
  const Format* format;
  bool is_collective;
  Tile tile;
  int step_count;
  const char* path;
} Job;

void abort_job(const char* operation, const char* cause) {
  fprintf(stderr, "rank %d: %s: %s\n", get_rank(), operation, cause);
  MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
  abort();
}

int get_rank(void) {
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  return rank;
}

// Returns true for `second` and false for `first`.
static bool parse_choice(const char* text, const char* first, const char* second) {
  if (strcmp(text, first) != 0 && strcmp(text, second) != 0) abort_job("usage", kUsage);
  return strcmp(text, second) == 0;
}

static int parse_count(const char* text) {
  char* end = NULL;
  const long count = strtol(text, &end, 10);
  if (*end != '\0' || count < 1 || count > 1024)
    abort_job(text, "expected a number from 1 to 1024");
  return (int)count;
}

static const Format* parse_format(const char* text) {
  const Format* formats[] = {&kMpiIoFormat, &kPnetcdfFormat, &kHdf5Format};
  for (size_t index = 0; index < sizeof(formats) / sizeof(formats[0]); ++index) {
    if (strcmp(text, formats[index]->name) == 0) return formats[index];
  }
  abort_job("usage", kUsage);
}

// Splits the grid into one tile per rank. Tile sizes are uneven where an axis does not divide.
static void decompose_grid(Tile* tile) {
  int rank_count = 0;
  int tile_counts[kAxisCount] = {0};
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  MPI_Dims_create(rank_count, kAxisCount, tile_counts);
  int remaining_rank = get_rank();
  for (int axis = 0; axis < kAxisCount; ++axis) {
    const int tile_count = tile_counts[kAxisCount - 1 - axis];  // The most tiles along x.
    const int coordinate = remaining_rank % tile_count;
    const int grid_size = tile->grid_size[axis];
    remaining_rank /= tile_count;
    if (grid_size < tile_count) abort_job("decompose", "an axis has fewer cells than ranks");
    tile->start[axis] = grid_size * coordinate / tile_count;
    tile->size[axis] = grid_size * (coordinate + 1) / tile_count - tile->start[axis];
  }
}

static Job parse_arguments(int count, char** words) {
  if (count != 9) abort_job("usage", kUsage);
  Job job = {.is_restart = parse_choice(words[1], "write", "restart"),
             .format = parse_format(words[2]),
             .is_collective = parse_choice(words[3], "independent", "collective"),
             .step_count = parse_count(words[7]),
             .path = words[8]};
  for (int axis = 0; axis < kAxisCount; ++axis) {
    job.tile.grid_size[axis] = parse_count(words[4 + axis]);
  }
  decompose_grid(&job.tile);
  return job;
}

// Each value is its index in the whole 4D array plus one half, so misplaced and missing data show.
static void compute_step(const Tile* tile, int step, double* values) {
  const int* grid_size = tile->grid_size;
  for (int z = tile->start[0]; z < tile->start[0] + tile->size[0]; ++z) {
    for (int y = tile->start[1]; y < tile->start[1] + tile->size[1]; ++y) {
      const int64_t row = ((int64_t)step * grid_size[0] + z) * grid_size[1] + y;
      for (int x = tile->start[2]; x < tile->start[2] + tile->size[2]; ++x) {
        *values++ = (double)(row * grid_size[2] + x) + 0.5;
      }
    }
  }
}

static void report_progress(const char* action, int step_count) {
  if (get_rank() != 0) return;
  printf("%s %d steps\n", action, step_count);
  fflush(stdout);
}

// Writes a temporary file and renames it, so that `path` always names a complete checkpoint.
static void write_checkpoint(const Job* job, double* values) {
  char temporary_path[PATH_MAX];
  if (snprintf(temporary_path, PATH_MAX, "%s.tmp", job->path) >= PATH_MAX) {
    abort_job(job->path, strerror(ENAMETOOLONG));
  }
  MPI_Barrier(MPI_COMM_WORLD);
  const double start_time = MPI_Wtime();
  job->format->create_file(temporary_path, &job->tile, job->is_collective, job->step_count);
  for (int step = 0; step < job->step_count; ++step) {
    compute_step(&job->tile, step, values);
    job->format->write_step(step, values);
    report_progress("wrote", step + 1);
  }
  job->format->close_file();
  MPI_Barrier(MPI_COMM_WORLD);
  if (get_rank() == 0 && rename(temporary_path, job->path) != 0) {
    abort_job("rename", strerror(errno));
  }
  if (get_rank() == 0) printf("saved in %.3f s\n", MPI_Wtime() - start_time);
}

static void verify_checkpoint(const Job* job, double* values, double* expected_values) {
  if (job->format->open_file(job->path, &job->tile, job->is_collective) != job->step_count) {
    abort_job(job->path, "the number of steps differs from STEPS");
  }
  for (int step = 0; step < job->step_count; ++step) {
    compute_step(&job->tile, step, expected_values);
    job->format->read_step(step, values);
    for (int index = 0; index < count_cells(job->tile.size); ++index) {
      if (values[index] == expected_values[index]) continue;
      fprintf(stderr, "read %.1f, expected %.1f\n", values[index], expected_values[index]);
      abort_job(job->path, "wrong value");
    }
  }
  job->format->close_file();
  MPI_Barrier(MPI_COMM_WORLD);
  report_progress("verified", job->step_count);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  const Job job = parse_arguments(argc, argv);
  const size_t cell_count = count_cells(job.tile.size);
  double* values = calloc(2 * cell_count, sizeof(double));
  if (values == NULL) abort_job("allocate the tile", strerror(ENOMEM));
  if (job.is_restart) {
    verify_checkpoint(&job, values, values + cell_count);
  } else {
    write_checkpoint(&job, values);
  }
  free(values);
  MPI_Finalize();
  return EXIT_SUCCESS;
}
