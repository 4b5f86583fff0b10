// Prepares buffers for a direct write.
#pragma once

#include <utility>

#include "common/buffer.h"

namespace leasefs {

// Returns the same bytes in buffers whose addresses and sizes are multiples of kBlockSize, and
// copies only those that are not aligned. The total size must be such a multiple.
inline BufferList align_buffers(const BufferList& buffers) {
  BufferList aligned;
  BufferList run;
  size_t run_size = 0;
  for (const Buffer& buffer : buffers) {
    if (run.empty() &&
        (reinterpret_cast<uintptr_t>(buffer.data()) | buffer.size()) % kBlockSize == 0) {
      aligned.push_back(buffer);
      continue;
    }
    run.push_back(buffer);
    run_size += buffer.size();
    if (run_size % kBlockSize == 0) aligned.push_back(concatenate_buffers(std::exchange(run, {})));
  }
  LEASEFS_CHECK(run.empty());
  return aligned;
}

}  // namespace leasefs
