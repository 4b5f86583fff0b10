// Shared file pointers, appends, preallocation and atomic mode through MPI-IO, on the file
// "records". The argument names the MPI-IO library. Aborts on a wrong result.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

#define CHECK(condition)                                        \
  if (!(condition)) {                                           \
    fprintf(stderr, "line %d: not %s\n", __LINE__, #condition); \
    MPI_Abort(MPI_COMM_WORLD, 1);                               \
  }

enum { kRecordLength = 1001, kRecordsPerRank = 20, kRoundCount = 5 };
static int record[kRecordLength];
static const MPI_Offset kRecordSize = sizeof(record);

static void fill_record(int value) {
  for (int index = 0; index < kRecordLength; ++index) record[index] = value;
}

// Returns the value that the whole record must have.
static int read_record(MPI_File file, int record_index) {
  fill_record(-1);
  MPI_File_read_at(file, record_index * kRecordSize, record, kRecordLength, MPI_INT,
                   MPI_STATUS_IGNORE);
  for (int index = 0; index < kRecordLength; ++index) CHECK(record[index] == record[0]);
  return record[0];
}

static MPI_File open_file(MPI_Comm communicator, int mode) {
  MPI_File file;
  CHECK(MPI_File_open(communicator, "records", mode, MPI_INFO_NULL, &file) == MPI_SUCCESS);
  MPI_File_set_errhandler(file, MPI_ERRORS_ARE_FATAL);
  return file;
}

static void close_file(MPI_File file) {
  MPI_File_close(&file);
  MPI_Barrier(MPI_COMM_WORLD);
}

// Each rank writes kRecordsPerRank records in any order, and then appends one in rank order.
static void write_records(int rank) {
  MPI_File file = open_file(MPI_COMM_WORLD, MPI_MODE_CREATE | MPI_MODE_WRONLY);
  MPI_File_set_size(file, 0);
  MPI_Barrier(MPI_COMM_WORLD);
  fill_record(rank + 1);
  for (int index = 0; index < kRecordsPerRank; ++index) {
    MPI_File_write_shared(file, record, kRecordLength, MPI_INT, MPI_STATUS_IGNORE);
  }
  close_file(file);

  file = open_file(MPI_COMM_WORLD, MPI_MODE_WRONLY | MPI_MODE_APPEND);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_File_write_ordered(file, record, kRecordLength, MPI_INT, MPI_STATUS_IGNORE);
  close_file(file);
}

// In ompio, a rank that reads the size after rank 0 has extended the file skips a collective step,
// which breaks the next one. So with ompio, rank 0 preallocates through a handle of its own.
static void preallocate_file(MPI_File file, MPI_Offset size, int rank, int is_collective) {
  if (is_collective) {
    MPI_File_preallocate(file, size);
  } else if (rank == 0) {
    MPI_File own_file = open_file(MPI_COMM_SELF, MPI_MODE_RDWR);
    MPI_File_preallocate(own_file, size);
    MPI_File_close(&own_file);
  }
}

static void verify_records_after_preallocation(MPI_File file, int rank, int rank_count,
                                               int is_collective) {
  const int unordered_count = kRecordsPerRank * rank_count;
  MPI_Offset size;
  MPI_File_get_size(file, &size);
  CHECK(size == kRecordSize * (unordered_count + rank_count));
  MPI_Barrier(MPI_COMM_WORLD);
  preallocate_file(file, 2 * size, rank, is_collective);
  MPI_File_sync(file);  // For consistency, MPI counts a preallocation as a write.
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Offset new_size;
  MPI_File_get_size(file, &new_size);
  CHECK(new_size == 2 * size);
  int own_count = 0;
  for (int index = 0; index < unordered_count; ++index) {
    own_count += read_record(file, index) == rank + 1;
  }
  CHECK(own_count == kRecordsPerRank);
  CHECK(read_record(file, unordered_count + rank) == rank + 1);
}

static void verify_atomic_mode(MPI_File file, int rank, int rank_count) {
  MPI_File_set_atomicity(file, 1);
  for (int value = 100; value < 100 + kRecordsPerRank; ++value) {
    MPI_Barrier(MPI_COMM_WORLD);
    fill_record(value);
    MPI_Request request;
    MPI_File_iwrite_at(file, rank * kRecordSize, record, kRecordLength, MPI_INT, &request);
    MPI_Wait(&request, MPI_STATUS_IGNORE);
    MPI_Barrier(MPI_COMM_WORLD);
    CHECK(read_record(file, (rank + 1) % rank_count) == value);
  }
}

int main(int argument_count, char** arguments) {
  MPI_Init(&argument_count, &arguments);
  int rank, rank_count;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  for (int round = 0; round < kRoundCount; ++round) {
    write_records(rank);
    MPI_File file = open_file(MPI_COMM_WORLD, MPI_MODE_RDWR);
    verify_records_after_preallocation(file, rank, rank_count, strcmp(arguments[1], "ompio") != 0);
    verify_atomic_mode(file, rank, rank_count);
    close_file(file);
  }
  return MPI_Finalize();
}
