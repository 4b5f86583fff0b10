// Progress through the vectors of a gather write.
#pragma once

#include <sys/uio.h>

#include <span>

namespace leasefs {

// Advances `vectors` past `byte_count` transferred bytes. Returns the number of vectors that are
// complete, and shortens the next one to its remaining bytes.
[[nodiscard]] inline size_t advance_vectors(std::span<iovec> vectors, size_t byte_count) {
  size_t complete_count = 0;
  for (iovec& vector : vectors) {
    if (byte_count < vector.iov_len) {
      vector = {static_cast<char*>(vector.iov_base) + byte_count, vector.iov_len - byte_count};
      break;
    }
    byte_count -= vector.iov_len;
    ++complete_count;
  }
  return complete_count;
}

}  // namespace leasefs
