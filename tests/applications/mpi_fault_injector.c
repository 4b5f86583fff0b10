// Preloaded into mpi_checkpoint, through MPI's profiling interface. The job then never syncs, and
// rank STOPPING_RANK sends STOPPING_SIGNAL to process STOPPED_MOUNT_PID once it has written 64 KiB.
// With STOPS_AT_HDF5_CLOSE it does so at the start of H5Fclose instead.
#include <dlfcn.h>
#include <mpi.h>
#include <sched.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>

enum { kMinFieldBytes = 64 * 1024 };  // Above the size of any header.

static int read_variable(const char* name) {
  const char* text = getenv(name);
  if (text == NULL) abort();
  return (int)strtol(text, NULL, 10);
}

static char read_process_state(int process_id) {
  char path[32];
  char state = 0;
  (void)snprintf(path, sizeof(path), "/proc/%d/stat", process_id);
  FILE* file = fopen(path, "r");
  if (file == NULL || fscanf(file, "%*s %*s %c", &state) != 1) abort();
  (void)fclose(file);
  return state;
}

// Until one of its threads has run to take a SIGSTOP, the others can still commit the file.
static void signal_mount(void) {
  const int process_id = read_variable("STOPPED_MOUNT_PID");
  const int signal_number = read_variable("STOPPING_SIGNAL");
  kill(process_id, signal_number);
  while (signal_number == SIGSTOP && read_process_state(process_id) != 'T') sched_yield();
}

// Returns `result`.
static int stop_mount_after_field(int result, int count, MPI_Datatype type) {
  static long written_bytes = 0;
  if (getenv("STOPS_AT_HDF5_CLOSE") != NULL) return result;
  int rank = 0;
  int type_size = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  PMPI_Type_size(type, &type_size);
  if (rank != read_variable("STOPPING_RANK") || written_bytes >= kMinFieldBytes) return result;
  written_bytes += (long)count * type_size;
  if (written_bytes >= kMinFieldBytes) {
    signal_mount();
  }
  return result;
}

// NOLINTBEGIN(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
int MPI_File_sync(MPI_File file) {
  (void)file;
  return MPI_SUCCESS;
}

int H5Fflush(int64_t file, int scope) {
  if (getenv("STOPS_AT_HDF5_CLOSE") != NULL) return 0;
  int (*flush_file)(int64_t, int) = NULL;
  *(void**)&flush_file = dlsym(RTLD_NEXT, "H5Fflush");
  return flush_file(file, scope);
}

int H5Fclose(int64_t file) {
  int rank = 0;
  PMPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (getenv("STOPS_AT_HDF5_CLOSE") != NULL && rank == read_variable("STOPPING_RANK")) {
    signal_mount();
  }
  int (*close_file)(int64_t) = NULL;
  *(void**)&close_file = dlsym(RTLD_NEXT, "H5Fclose");
  return close_file(file);
}

int MPI_File_write_all(MPI_File file, const void* data, int count, MPI_Datatype type,
                       MPI_Status* status) {
  return stop_mount_after_field(PMPI_File_write_all(file, data, count, type, status), count, type);
}

int MPI_File_write(MPI_File file, const void* data, int count, MPI_Datatype type,
                   MPI_Status* status) {
  return stop_mount_after_field(PMPI_File_write(file, data, count, type, status), count, type);
}

int MPI_File_write_at(MPI_File file, MPI_Offset offset, const void* data, int count,
                      MPI_Datatype type, MPI_Status* status) {
  return stop_mount_after_field(PMPI_File_write_at(file, offset, data, count, type, status), count,
                                type);
}

int MPI_File_write_at_all(MPI_File file, MPI_Offset offset, const void* data, int count,
                          MPI_Datatype type, MPI_Status* status) {
  return stop_mount_after_field(PMPI_File_write_at_all(file, offset, data, count, type, status),
                                count, type);
}
// NOLINTEND(readability-identifier-naming, readability-inconsistent-declaration-parameter-name)
