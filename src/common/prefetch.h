// Hints that start to load memory into the processor's cache.
#pragma once

#include <span>

namespace leasefs {

// `bytes` may have been freed.
inline void prefetch_memory(std::span<const std::byte> bytes) {
  constexpr size_t kCacheLineSize = 64;
  for (size_t offset = 0; offset < bytes.size(); offset += kCacheLineSize) {
    __builtin_prefetch(bytes.data() + offset);
  }
  if (!bytes.empty()) __builtin_prefetch(bytes.data() + bytes.size() - 1);
}

template <typename T>
void prefetch_object(const T& object) {
  prefetch_memory(std::as_bytes(std::span(&object, 1)));
}

}  // namespace leasefs
