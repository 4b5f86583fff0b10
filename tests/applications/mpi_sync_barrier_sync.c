// Rank 0 extends a file, and rank 1 reads it through a read-only handle after MPI's sequence of
// sync, barrier and sync. Exits with status 1 if a read is short or stale.
#include <mpi.h>
#include <stdio.h>
#include <string.h>

enum { kRoundCount = 20, kRecordSize = 8 };

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_File file = MPI_FILE_NULL;
  int status = MPI_SUCCESS;
  if (rank == 0) {
    status = MPI_File_open(MPI_COMM_SELF, "file", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL,
                           &file);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank != 0)
    status = MPI_File_open(MPI_COMM_SELF, "file", MPI_MODE_RDONLY, MPI_INFO_NULL, &file);
  if (status != MPI_SUCCESS) MPI_Abort(MPI_COMM_WORLD, 2);

  for (int round = 1; round <= kRoundCount; ++round) {
    const int size = round * kRecordSize;
    char expected[kRoundCount * kRecordSize];
    for (int index = 0; index < size; ++index) expected[index] = (char)round;
    if (rank == 0) MPI_File_write_at(file, 0, expected, size, MPI_BYTE, MPI_STATUS_IGNORE);
    // On a read-only handle, the libraries refuse the call or do nothing.
    MPI_File_sync(file);
    MPI_Barrier(MPI_COMM_WORLD);
    MPI_File_sync(file);
    if (rank != 0) {
      char actual[sizeof(expected)] = {0};
      MPI_File_read_at(file, 0, actual, size, MPI_BYTE, MPI_STATUS_IGNORE);
      if (memcmp(actual, expected, size) != 0) {
        (void)fprintf(stderr, "the read of %d bytes in round %d is short or stale\n", size, round);
        MPI_Abort(MPI_COMM_WORLD, 1);
      }
    }
    MPI_Barrier(MPI_COMM_WORLD);
  }
  MPI_File_close(&file);
  MPI_Finalize();
  return 0;
}
