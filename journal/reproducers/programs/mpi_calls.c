// Shared file pointers, atomic mode, appends and resizes through MPI-IO. Aborts on a wrong result.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

#define CHECK(condition)                                                  \
  if (!(condition)) {                                                     \
    fprintf(stderr, "FAILED line %d: %s\n", __LINE__, #condition);        \
    MPI_Abort(MPI_COMM_WORLD, 1);                                         \
  }

enum { kRecordLength = 1001, kRecordCount = 20 };
static int values[kRecordLength];

static void fill_record(int value) {
  for (int index = 0; index < kRecordLength; ++index) values[index] = value;
}

static int read_record(MPI_File file, int record_index) {
  fill_record(-1);
  MPI_File_read_at(file, record_index * sizeof(values), values, kRecordLength, MPI_INT,
                   MPI_STATUS_IGNORE);
  for (int index = 0; index < kRecordLength; ++index) CHECK(values[index] == values[0]);
  return values[0];
}

static MPI_File open_file(int mode) {
  MPI_File file;
  CHECK(MPI_File_open(MPI_COMM_WORLD, "records", mode, MPI_INFO_NULL, &file) == MPI_SUCCESS);
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  return file;
}

static void close_file(MPI_File file) {
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank, rank_count;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  const int shared_count = kRecordCount * rank_count;
  for (int round = 0; round < 5; ++round) {
    MPI_File file = open_file(MPI_MODE_CREATE | MPI_MODE_WRONLY);
    MPI_File_set_size(file, 0);
    MPI_Barrier(MPI_COMM_WORLD);
    fill_record(rank + 1);
    for (int index = 0; index < kRecordCount; ++index) {
      MPI_File_write_shared(file, values, kRecordLength, MPI_INT, MPI_STATUS_IGNORE);
    }
    close_file(file);

    file = open_file(MPI_MODE_WRONLY | MPI_MODE_APPEND);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_write_ordered(file, values, kRecordLength, MPI_INT, MPI_STATUS_IGNORE);
    close_file(file);

    file = open_file(MPI_MODE_RDWR);
    MPI_Offset size;
    MPI_File_get_size(file, &size);
    CHECK(size == (MPI_Offset)sizeof(values) * (shared_count + rank_count));
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_preallocate(file, 2 * size);
    int own_count = 0;
    for (int index = 0; index < shared_count; ++index) {
      own_count += read_record(file, index) == rank + 1;
    }
    CHECK(own_count == kRecordCount);
    CHECK(read_record(file, shared_count + rank) == rank + 1);
    MPI_File_set_atomicity(file, 1);
    for (int index = 0; index < kRecordCount; ++index) {
      MPI_Barrier(MPI_COMM_WORLD);
      fill_record(100 + index);
      MPI_Request request;
      MPI_File_iwrite_at(file, rank * sizeof(values), values, kRecordLength, MPI_INT, &request);
      MPI_Wait(&request, MPI_STATUS_IGNORE);
      MPI_Barrier(MPI_COMM_WORLD);
      CHECK(read_record(file, (rank + 1) % rank_count) == 100 + index);
    }
    close_file(file);
  }
  MPI_Finalize();
}
