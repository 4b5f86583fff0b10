// Writes one rank's rows of a shared 2D array with libleasefs, and reads them back. Start one
// process for each rank, on any machines, with LEASEFS_CONFIG set:
//
//   cc library_checkpoint.c $(pkg-config --cflags --libs leasefs) -o library_checkpoint
//   ./library_checkpoint /checkpoint RANK RANK_COUNT
#include <leasefs/leasefs.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

enum { kRowCount = 100, kRowSize = 1001 };  // Of each rank's tile, in bytes.

static int64_t check_result(int64_t result) {
  if (result >= 0) return result;
  fprintf(stderr, "%s\n", leasefs_get_error_message());
  exit(EXIT_FAILURE);
}

int main(int argc, char** argv) {
  const long rank = argc == 4 ? strtol(argv[2], NULL, 10) : -1;
  const long rank_count = argc == 4 ? strtol(argv[3], NULL, 10) : 0;
  if (rank < 0 || rank >= rank_count) {
    fprintf(stderr, "usage: %s PATH RANK RANK_COUNT\n", argv[0]);
    return EXIT_FAILURE;
  }

  // The tiles lie side by side, so the ranks' rows interleave in the file.
  static char tile[kRowCount][kRowSize], restored_tile[kRowCount][kRowSize];
  leasefs_write_piece write_pieces[kRowCount];
  leasefs_read_piece read_pieces[kRowCount];
  for (int row = 0; row < kRowCount; ++row) {
    const uint64_t row_index = row * rank_count + rank;
    memset(tile[row], (int)(row_index % 256), kRowSize);
    write_pieces[row] = (leasefs_write_piece){row_index * kRowSize, tile[row], kRowSize};
    read_pieces[row] = (leasefs_read_piece){row_index * kRowSize, restored_tile[row], kRowSize};
  }

  leasefs_client* client = NULL;
  leasefs_file* file = NULL;
  check_result(leasefs_connect(NULL, &client));
  check_result(leasefs_open(client, argv[1], O_WRONLY | O_CREAT, 0644, NULL, &file));
  check_result(leasefs_pwritev(file, write_pieces, kRowCount));
  check_result(leasefs_close(file));  // The tile is saved once this call succeeds.

  check_result(leasefs_open(client, argv[1], O_RDONLY, 0, NULL, &file));
  check_result(leasefs_preadv(file, read_pieces, kRowCount));
  check_result(leasefs_close(file));
  check_result(leasefs_disconnect(client));
  if (memcmp(tile, restored_tile, sizeof(tile)) == 0) return EXIT_SUCCESS;
  fprintf(stderr, "rank %ld: the restored tile differs\n", rank);
  return EXIT_FAILURE;
}
