// Detects that the process is close to RLIMIT_AS or RLIMIT_DATA.
#pragma once

#include <sys/mman.h>
#include <sys/resource.h>

#include <cstddef>

namespace leasefs {

// Returns false if the process has one of these limits and cannot map `byte_count` more bytes.
inline bool has_memory_headroom(size_t byte_count) {
  const auto is_limited = [](auto resource) {
    rlimit limit{};
    return getrlimit(resource, &limit) == 0 && limit.rlim_cur != RLIM_INFINITY;
  };
  if (!is_limited(RLIMIT_AS) && !is_limited(RLIMIT_DATA)) return true;
  void* mapping = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (mapping == MAP_FAILED) return false;
  munmap(mapping, byte_count);
  return true;
}

}  // namespace leasefs
