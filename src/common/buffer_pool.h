// The process-wide allocator behind Buffer.
#pragma once

#include <memory>

namespace leasefs {

struct PooledBlock {
  std::shared_ptr<char> memory;
  size_t capacity = 0;
};

// Returns at least `size` bytes, aligned to kBlockSize. Thread-safe.
//
// Touching new pages costs ten times a copy, so released blocks are reused, and large ones lie in
// huge pages, which also makes them cheap to pin for O_DIRECT.
PooledBlock allocate_pooled_block(size_t size);

// Unmaps the released blocks that the pool keeps for reuse. Thread-safe.
void release_idle_pooled_memory();

// For a block whose pages the kernel may read after its release. When the block that contains
// `address` is released, it gets new pages. Requires pages of kBlockSize. Thread-safe.
void replace_pages_on_release(const char* address);

}  // namespace leasefs
